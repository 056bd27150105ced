# A pulled directory has one whole version

## Problem

`pull` wrote the config files first and the weights last, and never deleted anything. A failed pull left a new config beside
old weights. Another model's chat template or adapter stayed in the output, and `transformers` loaded it, so two servers with one
digest behaved differently.

## Switching several files at once

| Option | Outcome |
|---|---|
| Stage every file, then rename one after another | Fixes the failed pull, but a kill between two renames still mixes versions |
| Exchange the whole directory with `RENAME_EXCHANGE` | Fails if the output is a mount point, as a container's volume is, or if its parent is read-only. The user's other files would have to move along |
| Permanent links through one `current` link, as Kubernetes does for a ConfigMap | Atomic, but `mv`, `tar` and `cp -a` of single files then give links |
| Such links only during the switch | Chosen. The files are regular before and after, and a kill leaves links that all resolve to one version |

Usually only the weights change, and that is one rename without any link. Where a file system has no links, the weights are deleted
first and written last: an incomplete directory fails to load, whereas a mixed one loads and gives wrong answers.

The test kills a pull at every call of `rename`, `link`, `symlink`, `unlink` and `rmdir`. Its first run found that the temporary file of
the inventory was never cleaned up, and the same test of a follower found that for empty partial files.

## Which files to delete

An inventory in the directory lists the name and the hash of each file that a pull wrote, and a file is deleted only if both
match. Extended attributes would need no extra file, but NFS and copies lose them. During an update the inventory lists both versions.

Any other file that a loader reads is refused. A warning would go unseen in a sidecar's log. Refusing every unknown file
would make a README an error, so the rule names what `transformers`, PEFT, sentence-transformers and vLLM read.

## Concurrent pulls

The ranks of one job often pull into one directory. A lock only around the switch would not be enough: a pull that found the weights
unchanged could put its config beside weights that another had replaced since. The lock covers the whole pull, so the later ranks
also transfer nothing.
