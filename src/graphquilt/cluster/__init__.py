"""The processes that carry out runs, on many machines or on one.

supervisor/      `graphquilt node`, which starts a machine's roles and restarts them when they die
coordinator/     the role that drives runs and maintains storage, once `election` has made it the leader
worker           the role that runs tasks for the leader
membership/      the role that runs etcd, and the rules for when its disk may be trusted
dask_engine/     how task requests and outcomes travel between the leader and the workers
task_processes/  the processes in which a worker's tasks run
embedded, local  a run with no cluster at all, and a whole cluster on one machine
health, reports  `graphquilt cluster status`, and what each node says about itself
"""
