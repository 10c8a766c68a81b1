"""When an export is written, and by whom. `graphquilt.published.export` does the writing.

records    what the catalog holds about exports
exporter   the leader's duty to end every export that is due
client     how a client asks for one and waits for it, or writes it when the fleet cannot
unrecorded how a rollback stops one that its client writes with no record
writers    the processes by which one machine writes a large one

An export is a job that follows the run, and not a step of its plan. So nothing in a run depends on where it
is exported to, and a place that is down cannot keep a run from being published.
"""
