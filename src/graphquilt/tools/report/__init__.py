"""The HTML report about one run."""
