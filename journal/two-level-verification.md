# Two levels of verification

## Problem

Every node decoded every payload and hashed its canonical form. In a profile of `train-local` at 64031bfa, the `decode` threads took 51 of a node's
about 160 CPU seconds for 60 writes, or 0.9 s a write, on a node with one core. The whole budget of a write is 0.45 s. The result is the same on each node:
a yes or no, and the thresholds of `ties`.

## Design

A node that has decoded a stored blob floods a binding: the blob with its payload and dependencies, the hash of the scan's summary, and its node id.
Two distinct ids confirm it. The decisions are in `crates/protocol/src/bindings/` and `core/bindings.rs`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who carries it | A flood from each verifier. It starts before that verifier's `Prepared`, so it leads the record by the commit | In the record: that is a new record kind, permanent, and about one stored form, which a rebase changes. In the offer: wire 5 fixes that message, and the entry node could not add the replicas' ids without a round trip |
| The summary's size | Each node forwards a summary once, and ids only up to 2. The entry node finishes first, so replicas send only the hash | Pulling it from a neighbor saves a copy for each link, but costs a round trip for each hop. A summary has at most 15 bytes a tensor: 4 KB in `train`, 60 KB at 4,000 tensors |
| A node that missed the flood | It asks a holder when it creates the file, and the holder answers from its disk | Adding it to each `Have`: every neighbor would send every summary to a joining node, and would need all of them in memory |
| The timeout | None while the payload is offered and has no record; then 1 s | A timeout from the last chunk: in a burst the replicas are seconds behind, so every node would decode just when processors are scarce. No merge can use the payload before its record |
| Whether a node has decoded a file, after a restart | A flag in the binding's file. Without that file, it has not | A mark on the files that are not decoded would need an fsync for each payload. Its own id among the verifiers proves nothing, since a clone shares it |
| A replica with a confirmed binding | It holds the file at once, and answers `Prepared` after its own decoding | Holding it only then would make the remote replica the fleet's last node |
| A replica's references | It decodes the leased payload only | The hash of that payload covers everything that it reads of its chain |

**A wrong canonical hash cannot be bound.** The payload's hash is part of the blob that a binding names, and a node reports a summary only after its decoding
has matched it. A client's wrong claim fails at the entry node. If the entry node itself hashes wrongly, its id stays alone: the replicas find the encoding
malformed, and the write is refused. If two faults did confirm one, the first node that decodes the file drops it and distrusts the binding.

**The faulty node's own model.** A verifier whose summary two others contradict stores theirs. On the entry node and the replicas that happens before the record
arrives. A faulty node that decodes alone uses its own thresholds, as before, and the comparison of models finds it.

**Summaries must be equal bit for bit.** A trim's magnitude is not unique, since any value between two adjacent magnitudes keeps the same elements. The search
depends only on the stored file's sample and on the canonical chunks, not on threads or the SIMD level. A release that changes it causes contradictions,
and so decodings, but no wrong model.

## Replicas in a burst

- A replica was hedged once a peer had finished in a third of its time, plus 0.3 s. A hedge used to cost an fsync. It now costs a decoding from the start, during which
  the hedge is itself outpaced, and so on. A replica that reports `Decoding` now gets 2.5 s for each GB first, up to 3 s, and one that is still
  receiving a quarter of that. In the unit test, the hedge moves from 0.35 to 2.85 and 0.95 s.
- The awaited decodings shared two permits in steps of 128 MiB, so all of a burst ended late. Now complete files go first and one at a time, and an arriving file keeps its
  turn until it has caught up with its chunks. In the unit test, two decodings of 0.4 s end at 0.4 and 0.8 s; a shared core ends both at 0.8 s. The second permit remains
  after a wait, so that a huge payload does not block another team.

## Gain and cost

On 16 real nodes of an overloaded machine, a burst of 8 checkpoints of 64 MiB caused 40 decodings instead of 128, and no contradiction. The minimum is 32,
and 10 replicas were hedged. That run had the later hedge only for replicas that were decoding. The handover of one node then caused about 15 more.

Of N nodes, 4 decode a payload instead of N: 4 of 16 in `train-local`, and 4 of 600 in `train`. The others pay for the chunk hashes, which they did before, two small files,
and three chunks for the sample hash. That is the floor for this rule, apart from the speed of the decoder.

The cost is on writes that lease earlier payloads, and on a handover. Their replicas are chosen anew, and most have not decoded those payloads. A rollback of one slot
waits for one decoding, and a fork of 40 slots for about 30 on each replica. A stopping node's peers divide up to 3 decodings of each live payload among them, one at a time.
Preferring a binding's verifiers as replicas would help only where they are neighbors, and was not built. None of these costs was timed.
