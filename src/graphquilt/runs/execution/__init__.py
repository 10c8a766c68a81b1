"""Carrying out the schedule's decisions."""
