"""Writing a run's vectors as files, in a folder or in S3.

options            what the user asks for
places, bucket     the two kinds of destination, in which a file is an invisible draft until it is revealed
staging            the steps that replace one complete export with another
parquet            the main format, with a file for each shard
small_formats      NumPy arrays and word2vec text, which one machine writes
local              all the steps, in this process
tasks              the same steps, one at a time, on a worker

`graphquilt.runs.exporting` decides when an export is written, and by whom.
"""
