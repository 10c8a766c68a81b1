"""Writing a published run as files that other tools can read."""
