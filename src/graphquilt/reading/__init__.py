"""Open a published run: look up, search, export, evaluate, report."""
