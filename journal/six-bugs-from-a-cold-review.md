# Six bugs from a cold review

A reviewer who had not seen the code read it once, and found six bugs that the tests had missed. Each now has a test, which
we saw fail on the code as it was.

| Bug | Cause | Mend |
|---|---|---|
| A run with `--as-of` could not be resumed | The flag's text was compared with a stored date | Compare the validated settings |
| `graphquilt.open` could loop for ever | Any `UsageError` was taken for "the run has gone" | `UnknownRunError` |
| A 403 made a run be forgotten | Exit code 2 stood for "bad input" | The record has `bad_input` |
| A retuned half-life broke the next night | Last night's value was looked up in today's list | Take the nearest |
| Another user could prepare a bucket home's local folder | Its name is predictable, and any folder was accepted | Refuse it unless it is ours |
| Every dead task was blamed on memory | The wait status was thrown away | Ask the nursery for it |

The first three share a cause: a general thing (a text, a base class, an exit code) stood in for the particular one that was meant.

## Choices

- **A flag, not a kind of failure.** The review asked for the kind to be recorded, and the exit code derived from it. Old records have only the
  exit code, so that field must stay, and one flag says all that it lacks. A run that 0.2 stopped on bad input therefore keeps its ID.
- **A bucket home does not check the folder's parent,** as the kernels' cache does. Kubernetes mounts an `emptyDir` open to all and without the sticky bit.
  The cache can do without its folder there, but a home cannot.
- **The saved step is declared, with `saved=True`, and must still be named `train`.** Receipts are stored under their step's name, and the ledger and
  `status` read them with no plan. So `build` refuses a plan in which the two disagree.
- **The key `rosters` stays unfenced.** It says only where to look for scratch, and blobs are named by their digests, so a stale write can cost only time.
  That is from reading the code, and no test forces it.
- **The nursery stays in `cluster/`.** It belongs beside the executor, but the scripts that reproduce old defects find task processes by the module's name.
