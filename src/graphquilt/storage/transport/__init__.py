"""Blobs on storage nodes: the server, the client, and what passes between them."""
