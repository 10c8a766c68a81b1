# Holes in the order of runs

## The problem

A review of [the rules for which run becomes current](which-run-becomes-current.md) reproduced several ways round them. The worst
needed only the runbook's own command. Monday's input was late, so the command exited before a record existed. Tuesday was
published, Monday's command was repeated, and Monday replaced Tuesday. We had wrongly assumed that bad input shows in a task,
when most of it shows in the snapshot. Nothing below was timed: these are choices between behaviours.

## Late and corrected nights

The commit that takes a number from the counter now also remembers the ID and the path. The path was the hard part, since a
dated folder that is corrected and a fixed folder that gets a new night look the same.

| Option | Verdict |
|---|---|
| Ignore paths | A corrected Monday under a new ID, which our own message advises, replaces Tuesday |
| Match on the path, unless the current run has it | Someone who takes turns between two folders is held again and again |
| Match only paths from which nothing was published | It misses a Monday that was published and corrected afterwards |
| Match on the path, unless the current run has it or two different inputs from it were published | Chosen. Taking turns costs at most one `promote` for each folder |

## Rejected input

The review proposed holding any input that was first submitted before the last rollback. That would also hold sound input that
was never rejected, for as long as the home lasts. So a rollback writes the fingerprints of just the runs that it leaves, and
making such a run current removes its entry.

## Unrelated vectors

Drift is measured against the run that is continued, but a run replaces the one that is current when it ends. Each run now has a
lineage, which it inherits unless it starts from nothing or drifts beyond the limit, and a run of another lineage is held. Alone,
that would hold a second night that was queued before the first was published, though nobody had made a mistake. So a run that has
done no work yet is pointed at the current run when its turn comes, as if it had been submitted then.

## What we left as it is

- `promote` warns when it replaces a newer run, and does not refuse. It is an explicit order that names its run, scripts rely on
  it, and one `rollback` undoes it.
- A reader can end another's hold, or take all of them. Readers share one certificate, so the gateway cannot tell them apart.
  [Security](../docs/security.md#what-is-not-covered) states that limit.
- A killed export's marker in S3 does not expire, because no length of time proves that a paused process is dead. `--take-over`
  lets a person say so.

A complete run's `seconds` now comes from its timeline. The price is that it leaves out the queue and any time with no leader, so
benchmarks must go on timing the command from outside.
