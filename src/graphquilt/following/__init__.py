"""Making steps, which lay the rows that have come since a night over it. `method.spring` moves the nodes.

jobs      `graphquilt follow`, and `run --incremental` unless that must make a night
follower  takes steps
batch     gathers a step's rows, and records them
copies    tells the rows that a compaction has written again
known_rows has the rows with which it compares them
waiting   times the repeats that may yet turn out to be copies
removals  tells files that were removed from those that have expired
night     looks up the nodes that a step is the first to touch
pages     copies the night to this machine's disk, which makes that fast
table     keeps that copy, and the nodes that steps have touched
"""
