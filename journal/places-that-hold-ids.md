# The places that may hold ids

`erase --status` said finished in about a dozen cases where ids remained. In most a note was missing, was too early, or went with its run.

Every note of a place now lies under a key that a restore carries over, and is written before ids reach the place. The driver lists a worker as still starting until its note is committed. Notes are by turn and not by run, which covers tables too.

| Place | Known by |
|---|---|
| Scratch | A random mark in its folder |
| An output | The time of its claim, or else the signs of the disk or endpoint around it |
| A backup, a follower's folder | Those signs |

A mark in an output or a backup would go with it, just when we must tell "deleted" from "another disk". So those are known by what lies around them.

`--status` writes nothing. It could strike off what it sees empty, but it is given with readers' keys, and on sealed backups.

A worker that vanishes leaves no proof, so it stays listed, at about 40 bytes. On spot machines that is one key a night until `outputs --abandon workers`.
