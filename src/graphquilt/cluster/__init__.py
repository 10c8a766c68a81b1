"""The processes that carry out runs, on many machines or on one.

supervisor           `graphquilt node`, which starts a machine's roles and restarts them when they die
roles, role_process  how it starts and watches a role that is a Python process
coordinator          the role that runs Dask's scheduler and, once elected, the driver
worker               the role that runs Dask's worker for the leader
membership/          the role that runs etcd, and the rules for when its disk may be trusted
gateway              the few calls of etcd that readers may make
nursery              the process that forks the processes in which tasks run, on any engine
embedded, local      a run that the calling process drives, and a whole cluster on one machine
health, reports      `graphquilt cluster status`, and what each node says about itself
"""
