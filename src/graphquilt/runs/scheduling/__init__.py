"""Deciding what runs where. This is a state machine, and does no I/O."""
