"""Writing a run's vectors as files, in a folder or a bucket.

options    what the user asks for
formats    which files an export has, and the bytes of each
places     folders and buckets, and the claim that gives one to a single export
stamps     how another machine knows that a place is the one that the client meant
tasks      the phases of an export: claim the place, write the files, and mark it complete
removal    deleting its files again

`graphquilt.runs.exporting` decides when an export is written, and by whom.
"""
