"""The long-lived processes in which a worker's tasks run.

A task that holds the GIL, leaks memory or is killed for using too much then harms only its own process. These
processes are forked from a *fork server* that has already loaded the pipeline, so starting one takes only
milliseconds.
"""
