# Checking the limits

[The limits](../docs/limits.md) may keep a description of the method's scope, or an entry with a proof that there is no fix and no safer default.
A model that wrote none of them read each entry against the code. It ran none of the scenes. [The sections on the checks](checking-the-limits-of-the-checks.md) had another reader.

## The method, and input

| Entry | True? | Verdict |
|---|---|---|
| 128 dimensions, 8 bits, no features | Yes | Scope |
| One kind of id for a type, and 16 types in training | Yes: `handles.TYPES` | Scope |
| One disk or one zone at a time | Only with three zones, which it now says | Scope |
| The gate passes a mediocre partition | Yes | Scope |
| Many small machines are slower | Measured | No proof. Removed, since production.md says it |
| A failed Athena `INSERT` is read | Yes | It stays, now with its proof. It leaves the files of a smaller one that succeeded, and a manifest lists both kinds. To refuse is to refuse every such table |
| The client reads a column of types | Yes | A fact, moved to input.md |
| A part must be uploaded in 16 minutes | Yes: 60 s, doubled to 960 | No proof, since that is our constant. Moved to bucket.md |

## Retention, folders and buckets

| Entry | Verdict |
|---|---|
| A silent reader loses its run | Sound, and an error is the safe result. But "every run for ever" follows only for a reader that cannot write. For a paused one it is every run whose reader died |
| A run that fails in its last stage keeps its room | **Not proved as worded.** The pair covers only a run that has written its manifest, and the entry admitted that an earlier failure could be told apart |
| A bucket that is copied back by hand | **Not proved.** It shows that the object is deleted, and not that its data must be lost. [kn19](bugs/kn19-the-runbook-restored-a-bucket-by-hand.md) names a design that would keep it, at twice the room. Removed. It is a known issue, with an expected failure |

## A cluster of our own

| Entry | Verdict |
|---|---|
| Three machines, and a snapshot with memory | Sound for those machines: a rule that waits in one history waits after every loss. It holds only for three machines in all, and the safe default is for `cluster init` to refuse that layout. x7 is rightly a known issue too |
| Two of three wait after a power cut | Sound, and waiting is the safe side |
| With a store on a fourth machine, it may take `cluster restore` | No proof. Removed: that is k25 |
| `--accept-loss` when most members' disks are gone | It lacked a step, since surviving witnesses may have heard every mark, and two of five members include one that has each commit. It holds because one of those may have gone back, as it now says. Refusing is the safe side |
| A backup of the catalog has no vectors | A fact, which the runbook has |
| Runs wait for `cluster write-off` | Sound for missing disks, and waiting is the safe side. The clause on stores that were rolled back or restarted had no pair. The runbook has it |

## Arguments that came into the journal after a16345f2

| Where | Verdict |
|---|---|
| K17: a sample with .98 means that all sources have .96 | Very likely, and not certain. If they had .96, the sample would be at least 3.2 standard errors off |
| ks17, ni13, kn5, yb4, yc3 | These report attempts or causes, and prove nothing. They are rightly open |
| kn3, kn34 | The pairs are sound. Holding both would be safe but recurs, so they are rightly open |
| ue3, ue4 | The pairs are sound, and both nights are held |
| g21: reads change nothing that retention sees | Sound |
| kn19: no default can come in between | Sound for the request. It names the fix that remains |
| uc7: a cut copy has the files of a backup by 0.4 | The pair is sound, but **a safe default exists:** refuse both until `--is-whole`. It is rightly open |
| tb1: keys that may not list uploads | The pair is sound, but **a safe default exists:** refuse such keys a place without the run's ID in its name. It is rightly open |
| we5: A may not answer for a silent B | Sound. A and C cannot tell its two histories apart, and waiting saves the commit |
| kn10: [a zone and a store](three-members-and-a-zone.md), an older proof | Sound, given the promise about memory. The two sets of survivors share only the member that went back |
| wb5: a driver that died before its commit, or after it in a catalog that went back | Sound, and keeping the work is the safe side |
| wb2, k39, kn27, sw1 | These weigh designs, and prove nothing. They are rightly open |
| k25 | It claims no proof, and is rightly open |
| uc8: only an etcd's owner can turn 0.3 away | Plausible, and no proof. It is rightly open |

## Later wordings

Another model that wrote none of them checked these.

| Wording | Verdict |
|---|---|
| Three members with a fourth machine that keeps its disk have neither limit | **False as worded.** The first three workers are the witnesses, whichever keep their disks. In the model, one witness that keeps its disk is safe, but one beside two that are emptied gives a stale answer. It now says that all must keep theirs. The rest is [zb3](bugs/zb3-an-empty-worker-agrees-with-a-resumed-member.md), which stays a known issue. The proof for three machines is untouched |
| What is lost holds up the runs that continue it until its disks are written off | Sound. A dead disk and a late volume leave the same folder for any length of time, and we also promise never to do without a blob that a missing disk may hold. Both promises cannot be kept, and waiting is the safe side. Runs take turns, so those behind wait too, as the row now says. This was read, and not run. kn29 stays a known issue |
| Every port *of a cluster or a driver* demands credentials | No proof. The promise is back, and the gap is [au12](bugs/au12-the-server-needs-no-token-on-loopback.md) |

## Known issues without an id

A later reader checked whether these could leave the README. None can.

| Issue | Verdict |
|---|---|
| Text that is cut at a row's end | The pair is sound, but a safe default exists: demand a count, or a format with a footer |
| `upload` stores unread columns | It cannot know them today, but could be told. That is a design, and no proof |
| An export does not shut 0.5 out | It could, at the cost of upgrading the readers first. That is a trade, and no proof |
| An open reader loses its run | The pair is sound, and it gets an error. But a reader that cannot write could be refused at once |
