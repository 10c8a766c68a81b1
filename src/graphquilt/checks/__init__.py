"""What has become of a graph's dated rows since the last run, as arrays in and figures out.

counts    counts and samples the rows of each table, relation and day, one split at a time
days      looks those up for some tables of one relation
feeds     says which tables are one feed, and which of last night's each goes on from
losses    finds the rows that have left a feed, and which of them had expired
repeats   finds a new day that has the pairs of an old one
overlap   puts those together for each relation
findings  is what a run records of all that.
reasons   sets the limits to that. `runs.checks` has those to the run's other figures
"""
