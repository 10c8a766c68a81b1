"""Keeps a node's etcd member running, and never lets it vote from a disk that may have forgotten."""
