"""Dask as the transport between the leader and its workers.

Dask keeps the connections and carries task requests and outcomes. It makes no scheduling decisions, because
those belong to `graphquilt.runs.scheduling`.
"""
