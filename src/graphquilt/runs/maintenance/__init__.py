"""Looking after what runs have stored: deleting what is no longer needed, and checking the copies of the
rest.
"""
