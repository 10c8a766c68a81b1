"""A 128-d vector for every node of a huge typed graph."""
