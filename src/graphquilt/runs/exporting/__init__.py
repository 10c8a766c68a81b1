"""When an export, a table or groups are written, and by whom. `graphquilt.published.export` has the tasks.

outputs    the catalog's record of each writer, which says what is live
nightly    the names of those that graphquilt.toml asks of every night, and the deletion of old ones
owners     whose those are, so that no copy of a home deletes them
writer     the one way to write an output, whoever performs its tasks
rollbacks  how a rollback names a run's outputs, and stops the unfinished ones
erasures   how an output is written again if nodes are erased meanwhile
readers    the writer of a client that asks no leader, and may be unable to record itself
restores   how a copy of a catalog allows for the writers that outlast the original
records    the exports that were asked of a leader
exporter   the leader's duty to end every one of those that is due
client     how a client asks for one and waits for it, or writes it when the fleet cannot
processes  the child processes by which one machine writes a large one

An export is a job that follows the run, and not a step of its plan. So nothing in a run depends on where it
is exported to, and a place that is down cannot keep a run from being published.
"""
