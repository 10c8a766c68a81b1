"""Deciding which task runs where, and what to do when something fails.

`Schedule` takes events and returns instructions, and the other modules are its parts. None of them does any
I/O or reads a clock, so a test can replay any race as an ordered list of events.
"""
