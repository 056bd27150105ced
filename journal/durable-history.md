# A history that survives power losses and replaced nodes

## Problem

A digest is useful only while some node has its manifest. Each node appended its own versions after their publication, without an fsync, and no other
node got them. A power loss or the documented replacement of all nodes made lockfiles useless, although every payload was intact.

## Durability

| Option | Result |
|---|---|
| Fsync after the publication | Not built: a client can get the version before the fsync ends |
| Let each read wait for the fsync | Not built: every route that names a digest would need the wait |
| Write and fsync in the merge job (chosen) | One place, and a failure is an ordinary failed merge |

The state machine may discard a result. So the entry stays unconfirmed and hidden until the publication, and the next result overwrites it. A start cannot
tell the two apart, so after a kill `log` may list one version that was merged but not served. Its manifest and hash are right.

A retraction must still be published on a full disk. Each segment therefore keeps 24 KiB allocated past its end, and a write that fails anyway takes the
reserve for removals.

## Replacement

| Option | Result |
|---|---|
| A record for each version | Not built: 1,000 nodes coalesce a burst into many different sets, and records never expire |
| Continuous anti-entropy of the histories | Not built: every node would hold the union, which displaces older versions from its bounded log |
| Send the lockfile's manifest with a pull | Not built: it helps neither a digest nor a rollback |
| Copy at the start and at the shutdown (chosen) | No traffic while the fleet runs |

The copy at the start covers the versions that many nodes published, also after a crash. The copy at the shutdown covers those that only the
stopping node has. A version that only one node had is still lost with that node's disk, unless it was pinned.

## Cost

- Each version waits for one fsync. A node whose history cannot be written publishes nothing.
- A start lists the digests of up to 3 peers, at 9 bytes each, and is not ready before that. A silent peer adds 1 s.
- A shutdown takes up to 15 s longer.
- `copies/` takes up to 128 MiB for each pool, like the node's own log.
