# Whose an output is

`keep` deletes files outside the home, by records that every copy of the home has too. Two outside tests had a copy delete the original's current output (jo3, jo4).

| Owner | Why not |
|---|---|
| The path or URL, as in 0.6 | Two containers of one image have the same |
| A random token in the catalog, drawn anew by `restore` | `cp -a` and a mirror of a bucket inherit it |
| With the machine's name | A pod has a new one each night, so nothing would ever be deleted |
| With the volume's ID, or a file's `ctime` | XFS derives the first from the device, and Kubernetes' `fsGroup` changes the second at each mount |
| A token beside the outputs, which each night moves on | Whichever home has the first night after the copy wins, and that may be the copy |
| **A random file, with its inode and time of birth, or its object's time** | Chosen. No copying program can set those |

These were weighed, and only the last was built. A clone of a whole volume still has the same owner, and nothing that it can see differs.

A cluster has no one folder. But a member's disk is sealed to where it lies, so a restore with one sound disk is no copy's.

Records of 0.6 have only a path, which does not tell an original from a copy. We leave their files, and name them. That costs one deletion by hand after the upgrade, where the other choice risks a loss.
