# Failing seeds of 740d9087

Of the 10,000 seeds from 945000000, 2 fail. Of the 10,000 from 945500000 with `--sharing`, 6 fail. Seed 944501774 fails with `--sharing` at `f1f9b5fd`. The causes of 945506799, 944501774 and 945004867 [are fixed](new-fleet-splits-in-two.md); the others are open.
Any change of the protocol reshuffles them, so replay them at those commits. The causes are model-read from traces and source, and no fix has been tried.

| Seed | Check | Cause | Likely fix |
|---|---|---|---|
| 945509372 | `ChannelResolves` | Not diagnosed. Node 3 deletes many files at 65.39 s, and resolves a channel to no version at 65.64 s | |
| 945506799, 944501774 | `Convergence` | A clone replaces a node during an upgrade. A peer keeps the old id live: `replace_outranked_members` skips known ids, wire 5 links withhold the down mark, and dials succeed. So `is_search_complete` never confirms that a lost blob is absent, and the peer stays unready. In the second seed that peer only imitates the previous release | Mark an entry down when a dial to its address reaches another id |
| 945004867 | `Convergence` | A partition at 0.4 s cuts off four empty nodes before the membership has spread. `plan_identity_records` uses the three lowest known ids, which are disjoint, so two fleets are founded. Promise 37 exempts only sides that never met | Admit peers that share a founding member |
| 945508212 | `NoLeak` | Not diagnosed. Two pools have one base, uploaded to node 2 in two forms, and its canonical file stays | |
| 945008692 | `SlotOrder` | `list_tied_slots` ties an implicit slot to a retraction although the contribution was only staged there. The retraction's job then adds that slot's ready write | Require a plain push or a slot write of that id |
| 945506145 | `AtomicRollback` | Probably the oracle. A cut replaces a contribution by a concurrent push, and `find_deactivation_batch` attributes the removal to the waiting rollback | Ignore a removal if the job has a later value of that slot |
| 945503122 | `PromptRetraction` | Probably the oracle. `check_unstored_retractions` counts a refused duplicate of a retraction that is already stored | Skip ids whose retraction is stored |
| 945500038 | `NoStarvation` | Probably the oracle. A miscomputing node waits for its peers' patches, as promise 25 allows, and `check_publisher` lacks that rule. The trace does not show the patches | Count from the repair time, as `check_shared_merges` does |

Three earlier verdicts that the oracle was wrong [turned out too loose](../review-of-replaced-checks.md), and one of them hid a real bug. So the last three need a second opinion before the oracle changes.
