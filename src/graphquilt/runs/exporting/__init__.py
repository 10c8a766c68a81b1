"""When an export is written, and by whom. `graphquilt.export` does the writing.

records    what the catalog holds about exports
client     how a client asks for one and waits for it, or writes it when the fleet cannot
exporter   the leader's duty to see each one through
crew       how the leader spreads an export's tasks over the workers

An export is a job beside the run, and not a step of its plan. So nothing in a run depends on where it is
exported to, and a destination that is down cannot keep a run from being published.
"""
