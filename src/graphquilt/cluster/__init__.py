"""A cluster of our own: the programs that `graphquilt node` keeps running on bare machines.

supervisor     `graphquilt node`, which starts a machine's roles and restarts them when they die
role_process   the process of a role that is written in Python, and the supervisor's handle on it
coordinator    the role that runs Dask's scheduler and, once elected, `leader` and `upkeep`
timekeeper     how a coordinator counts towards deadlines the time in which nobody led
worker         the role that runs Dask's worker for the leader
membership/    the role that runs etcd, and the rules for when its disk may be trusted
backup         `graphquilt cluster backup`, and how a catalog's keys are read out of etcd and into it
restore        `graphquilt cluster restore`, which begins a new epoch; `restore_steps` has a member's part
gateway        the few calls of etcd that readers may make
fork_server    the process that forks the processes in which tasks run, on any engine
reports        what each node says about itself
health         `graphquilt cluster status`
local          `graphquilt cluster up`: a whole cluster on one machine
"""
