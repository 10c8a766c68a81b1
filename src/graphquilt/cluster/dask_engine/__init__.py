"""Dask as the transport."""
