# Failing seeds of 740d9087

Of the 10,000 seeds from 945000000, 2 fail. Of the 10,000 from 945500000 with `--sharing`, 6 fail. Seed 944501774 fails with `--sharing` at `f1f9b5fd`.
Any change of the protocol reshuffles them. So the last four corrections were applied to 740d9087, where their seeds then passed. Each of their tests also has a case that the oracle still reports.

| Seed | Check | Cause | Fix | Test |
|---|---|---|---|---|
| 945506799, 944501774 | `Convergence` | A clone replaced a node during an upgrade. A peer kept the old id live, so none of its searches was complete | [A dial that reaches another node](member-at-reused-address-is-marked-down-late.md) | There |
| 945004867 | `Convergence` | Two sides of a new fleet founded two fleets | [Founding members](new-fleet-splits-in-two.md) | There |
| 945008692 | `SlotOrder` | A retraction was tied to a slot for which its contribution was only staged | `list_tied_slots` requires a plain push or a slot write | In `publish/tests/retraction_jobs.rs` |
| 945508212 | `NoLeak` | The base was damaged on every node, and node 2 kept three copies that had been durable | None: [such copies stay](../payload-file-evidence.md), which the oracle now expects | Those of that rule |
| 945509372 | `ChannelResolves` | The oracle. A channel moved just before its pool's deletion, and the node had no files of it. After the restore, the oracle required the earlier move, to which a channel must not return | It notes each channel's move at the deletion | `a_restored_channel_must_serve_its_held_version_unless_it_had_moved_on` |
| 945506145 | `AtomicRollback` | The oracle, as in [seed 962009980](failing-seeds-of-3e43869e.md) | The same | The same |
| 945503122 | `PromptRetraction` | The oracle counted a refused duplicate of a stored retraction as unstored | The limits of a stored retraction apply to it | `a_refused_or_queued_retraction_counts_until_any_record_has_stored_it` |
| 945500038 | `NoStarvation` | The oracle. A miscomputing node was receiving its peers' patches, as promise 25 allows | The wait for each patch of an outvoted stripe does not count | [That of seed 942000613](failing-seeds-of-71e0dba1.md) has the limit; only the replay covers arriving patches |
