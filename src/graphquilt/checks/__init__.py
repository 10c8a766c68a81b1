"""What has become of a graph's dated rows since the last run, as arrays in and figures out.

counts    counts and samples the rows of each table, relation and day, one split at a time
feeds     says which tables are one feed, and which of last night's each goes on from
losses    finds the rows that have left a feed, and which of them had expired
overlap   sets each relation against last night's, and finds a new day that has the pairs of an old one
findings  is what a run records of all that, and its limits. `runs.checks` has those to its other figures
"""
