"""From a plan to a published run: the records, the schedule, and the upkeep of what was published."""
