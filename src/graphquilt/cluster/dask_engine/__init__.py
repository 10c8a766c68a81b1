"""How task requests and outcomes travel between the leader and its workers.

Every worker keeps one connection to every coordinator, and obeys the one that leads. So a new leader has its
whole fleet at once, and can adopt the tasks that are running.

The connections are those of Dask's communication layer, which gives us framing, mutual TLS and a transport
within one process. Dask's scheduler and tasks are not used: every decision is made by
`graphquilt.runs.scheduling`, and a Dask task for each attempt cost more than all of that.
"""
