"""The life of a run: how it is recorded, scheduled, carried out, published and finally deleted.

records, ledger    what the catalog holds about runs, and every change that can be made to it
submission         how a client queues a run, or rejoins one
scheduling/        which task runs where and when: a state machine that does no I/O
task_requests      the messages between the coordinator and a worker
workers            what exports and repairs need of the workers
execution/         the I/O that carries out the schedule, on the coordinator and on a worker
checks, promotion  whether a complete run becomes current, or is held
exporting/         when a run is exported, and by whom
status             what people are shown
maintenance/       retention, and the checking and repair of stored copies

Nothing here knows about Dask or about machines' roles, which belong to `graphquilt.cluster`.
"""
