"""The publish stage: write the vectors for readers, and judge them.

shards        writes each node's vector under its key, and at the very end the manifest
inspection    applies the gate to the vectors as they were written
review        applies it to those that an incremental run would keep, before any training
recent        adds queries and recent popularity, if edges have times
scoring       fits the bias, and measures recall on the held-out edges
search_index  writes each node again, among those that are like it
"""
