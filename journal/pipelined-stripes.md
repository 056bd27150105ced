# Pipelined stripes

## Problem

In `train-local`, one core applied the patches of a 0.5 GB model in 0.6 s. A version needed a request, a hash, a fetch and a patch in turn,
between members up to 200 ms apart. One slow member delayed every version, and owners logged "cannot subtract a contribution".

## Applying patches

A profile of the merge threads had 21 s for 60 writes: BLAKE3 5, the decoder 3.6, `memmove` 3.1 and `read` 2.6.

| Option | Outcome |
|---|---|
| Patch the served model in place | Rejected, since running downloads keep their version |
| Apply two patches to the spare file, which has the version before | Rejected on paper. A second decoding costs more than the copy that it saves |
| Decode from the served model's mapping into the next one's (chosen) | No `read`, and no copy |
| Take the chunk hashes from the sender (chosen) | No BLAKE3. The stripe's hash covers the hashes and the XXH3 checksums, so two members confirm each pair |

The second choice relies on honest nodes for availability, but not for the bytes: a forged checksum gives a chunk that every read refuses.
Together they took the merge threads to about 0.2 s a version (10.9 s for 53 sets, one run), half of it in the decoder. The two were not timed
apart; `crates/codec/examples/time_patches.rs` prints the rate of each step. A node also copies its own stripes, and reuses the buffers of evicted ones.

## One round trip

The first request names each stripe's sender, which alone encodes the patch. Senders are an Euler orientation of the graph of owner pairs, so each
of 16 members sends exactly 4 stripes. A fifth would add 0.18 s on a link of 30 MB/s. The test of that balance found that the greedy assignment left a member
with 7 stripes of 8, which an exchange now repairs.

The link is now the roofline: 22 MB each way take 0.73 s. Patches are 1.05 times their entropy given the exponent ([patches.md](patches.md)). The bitmap coding of
[container 3](../docs/internals/encodings.md) might save up to a tenth, but needs a new patch format, and was not tried.

## Sharing the links

These are p50 / maximum of the time to fleet in seconds, from `mergemesh-sim training` with three seeds. The three variants were experiments in the
simulation alone, and were not kept.

| Variant | Seed 0 | Seed 1 | Seed 2 | Slowest retraction | Bytes across regions |
|---|---|---|---|---|---|
| Direct patches (chosen) | 2.9 / 8.6 | 3.8 / 10.8 | 3.5 / 14.5 | 2.6 | 18 to 20 GB |
| One member of each region relays each patch | 3.2 / 9.3 | 3.9 / 9.7 | 3.7 / 14.5 | 3.8 | 7 to 8 GB |
| Chunk requests pause for up to 1 s during a job | 2.8 / 9.3 | 3.9 / 10.8 | 3.6 / 15.9 | 2.8 | 18 to 21 GB |
| The same, only for a retraction's job | 2.9 / 8.6 | 3.8 / 10.6 | 3.5 / 14.5 | 3.3 | 18 to 20 GB |

Each node still receives every patch, so a relay adds a hop and relieves no link. It would pay where bytes across regions cost money, and a fleet with 16 nodes in each region
has none of them. The pause gains nothing here, but the simulation shares a link evenly among flows, which real TCP may not.

## Slow members

A slow member answers, or reports that it is busy, so the rule for silent owners never applied. Replacing many owners early had overloaded a cell
([shared-merges.md](shared-merges.md#replacing-a-late-owner)). So the new rule applies only once all but an eighth have answered, and a different member takes each stripe.
A suspect that sends only hashes looks healthy behind a slow link, so its exclusion lasts longer with each failure.

| One node at a twentieth (`--slow-resource`), timing the others | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| Link | 3.7 / 9.5 | 4.2 / 13.1 | 3.7 / 14.0 |
| Processor | 3.6 / 11.1 | 4.3 / 10.5 | 4.2 / 12.9 |

That is 1.06 to 1.28 times the median, against a goal of 1.2. Behind the slow link, 11 to 17% of all stripes were computed without sums. The guess was that the slow node
took its backlog for silent owners, but waiting while any patches arrive changed nothing (3.7 / 11.0 and 4.1 / 13.1). A trace showed that it finds every owner late, and merges alone.
It also asks for sets that no other member needs, so a cell computes up to 95 sets instead of 58. Those come last in an owner's queue, but still move its sums back.
Computing them on a copy of the sums was not built.

## Payloads that sums still contain

A node deletes a payload after the job that removed it. But a stripe may have been answered from the cache, or moved to a peer's set. Updating the sums on a
retraction's cache hit had fixed one of those cases. Delaying the deletion would miss the payloads of a set that only a peer has merged.

The sums now keep each payload outside the last job's set open, and an idle owner subtracts it. Real runs then showed the warning twice more. Both times the engine had
kept sums that the node took for dropped: it skips a drop during a merge, and a later job had kept a stripe whose drop was still due. Such a rebuild costs no more than the drop.
