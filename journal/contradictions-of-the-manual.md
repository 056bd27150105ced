# Contradictions of the manual of 3e43869e

A model that had written none of the code listed 25 contradictions between the manual's pages, and between them and the product's requirements. This is what became of each.
A limit that one page already stated was copied to the page that omitted it. No behavior became weaker.

| # | Contradiction | Result |
|---|---|---|
| 1 | 60 s to converge, whatever the bytes | Stands, as the limit of promise 36. Two payloads of 4 GB need 64 s at 1 Gbit/s, so no fix exists |
| 2 | The dither and the positions of `rotate` ignore the digest | Stands, in promise 17. They are fixed patterns, and the digest seeds every random drop. [`redraw`](mask-modes.md) takes all of a mask from it |
| 3 | "Every copy", against pins, forks, folds and `--whole-fleet-start` | Promise 31 now names them all |
| 4 | "Never lost", against evicted replaced payloads | Stands, in promise 2 and the README. A slot's push is its team's request to replace the earlier one |
| 5 | Identical bytes, against faulty hardware and config files | Promise 14 now refers to 20 and 22 |
| 6 | "Serves its last complete version", against a withdrawal after a retraction | Stands, in promise 32. That version has the retracted contribution, so only one of the two requirements can hold |
| 7 | A push and its retraction, in a slot | Promise 16 says that a replacement changes two pairs |
| 8 | A pinned version "can always be promoted" | The sentence now says what it meant: it needs no payloads |
| 9 | "The loss of all nodes but one" | It now names persistent nodes, and the writes that are still spreading |
| 10 | The default of `--memory-limit` | capacity.md has the cap of 3 times `--merge-memory` |
| 11 | The size of a cell | capacity.md names smaller fleets |
| 12 | 32 GiB for a 4 GB model | The table gives both cases |
| 13 | The same tensors give the same id | The exception is named at the rule |
| 14 | A second attempt of an upload | retention.md describes it |
| 15 | The causes of `refused` | http-api.md lists all of them |
| 16 | 10 s and 26 s at a stop | fleet.md says that they overlap |
| 17 | The limits of a download | Promise 15 refers to 46 |
| 18 to 25 | Promises against rows of the README | These are bugs, and the promises stay. [20 is fixed](bugs/slow-second-region-stalls.md); the README's known issues list those that are open |
