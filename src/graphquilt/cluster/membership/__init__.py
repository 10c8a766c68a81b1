"""Keeps a node's etcd member running, and never lets it vote with a disk that may have lost writes."""
