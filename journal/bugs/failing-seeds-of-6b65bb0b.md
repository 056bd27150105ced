# Failing seeds of 6b65bb0b

Of the 1,500 seeds from 982000000, 2 fail. Of the 1,000 from 982500000 with `--sharing --chains`, 2 fail. The table also has the undiagnosed seeds of the commits since 3e43869e. All are open, and none has a directed test.
Any change of the protocol reshuffles them. The causes are model-read from traces and source, and no fix has been tried.

| Seed | Commit | Check | Cause |
|---|---|---|---|
| 982500990 | 6b65bb0b | `Convergence` | Wiped nodes found another fleet behind a long partition, and 60 s after the heal the fleets are still separate. The founder had met two nodes while all were empty, and those then adopted the first fleet. The product refuses the links, as designed. The simulated operator attempts no union, probably because `must_know_node` takes the entries of those two for knowledge of that fleet |
| 982000651, 982000656 | 6b65bb0b | `NoLeak` | A node retains a replaced payload beyond `--replaced-retention`, in a run with deleted pools. Probably the [longer period for a missing manifest](../deferred-copies.md), which the oracle has modelled since 0df5b06f. The seeds were not replayed with that |
| 981000822, 977002040 | Before 269f895f; 029b954a | `NoLeak` | Probably the same |
| 982500274 | 6b65bb0b | `AtomicRollback` | Not diagnosed. Seed [945506145](failing-seeds-of-740d9087.md) failed that check through the oracle |
| 971002399 | Before 49447426 | `CorrectResponse` | A slot push writes a `Keep` for a contribution that the oracle has as not live. It needs `--faults wiped-disk,random-partition,region-partition,cloned-directory,restart-of-all-nodes,long-partition,old-disk,kill` |
| 971003167 | Before 49447426 | `BoundedIdleTraffic` | 2,101 B/s of repeated `Want`, `Have` and dials, with `--sharing --chains` |
| 977000162 | Before f1158e8f | `ChannelResolves` | It follows a pool's removal, like seed 945509372 |
| 981300015 | 750036d0 | A stricter `RetractedLinkWithheld` | A node sends a retracted link to a peer that lacks the retraction, and has no live dependent. [That check](../review-of-replaced-checks-for-wire-7.md) is not in the repository |
