"""The life of a run: how it is recorded, published and finally deleted.

records, ledger    what the catalog holds about runs, and every change that can be made to it
submission         how a client queues a run, or rejoins one
checks, promotion  whether a complete run becomes current, or is held
exporting/         when a run is exported, and by whom
status             what people are shown
retention          what is deleted, and when
copies             whether blobs have all their copies, and what is lost
patience           how long anything waits for machines that do not answer

Carrying a run out is the work of `graphquilt.driver`.
"""
