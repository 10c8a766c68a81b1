"""The I/O that carries out a schedule.

On the coordinator, `driver` connects the schedule to the workers and to storage, `catalog_writer` records the
results, and `watchdog` notices cancellations and deadlines. On a worker, `executor` runs each task.
"""
