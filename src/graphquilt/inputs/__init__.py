"""Finding, checking and reading the files of an input graph."""
