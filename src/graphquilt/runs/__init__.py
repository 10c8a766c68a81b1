"""The life of a run: how it is recorded, published and finally deleted.

What the catalog holds:

records, ledger    the records of runs, and every change that can be made to them
receipt_batches    the receipts of their tasks
steps, stepping    the steps that are laid on a night, and how one is published

A run begins:

request            what the user asks for; `dates` and `windows` give it a time
submission         how a client queues a run, or rejoins one
fitting            whether its settings fit its graph
caches, sharing    what it may use of an earlier run
forgetting         whether it must train from nothing

It ends:

checks, recall     whether it looks wrong beside the current run
promotion, undated whether it becomes current, or is held
exporting/         when it is exported, and by whom
status, metrics    what people are shown

Its data is looked after:

retention          what is deleted, and when; `cancelling` and `keepers` do that for a cancelled run
unknown            what is kept although the catalog does not know it
closing            what users who may only read a folder are kept from
erasures           adding to the list of erased nodes, and carrying it over
erasing            what may still hold an erased node
step_audits        whether the steps must be made again
copies             whether blobs have all their copies, and what is lost
access             whose a restored folder is
backups            copying a home, and restoring one; `noted_end` lets a plain copy be checked

`patience` says how long anything waits. Carrying a run out is the work of `graphquilt.driver`.
"""
