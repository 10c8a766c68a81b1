"""What has become of a graph's dated rows since the last run, as arrays in and figures out.

counts    counts and samples the rows of each table, relation and day, one split at a time
feeds     says which tables are one feed, and which of last night's each goes on from
losses    finds the rows that have left a feed, and which of them had expired
repeats   finds the rows that were loaded again
stretches finds the hours in which nearly every row is lost or doubled, for both of those
new_days  divides the rows that the last run lacked into days, and finds one that a single node has filled
overlap   sets each relation against last night's, with all of those
findings  is what a run records of all that, and its limits. `runs.checks` has those to its other figures
"""
