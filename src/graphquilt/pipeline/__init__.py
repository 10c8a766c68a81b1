"""The nightly run as pure tasks. `plan` shows it whole; every other module is one stage."""
