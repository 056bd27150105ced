# A duplicate push undid a simultaneous rollback

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** The rollback exits with 0 and `concurrent_count` 1, the push reports `duplicate`, and the fleet keeps the checkpoint. 3e43869e does not have it.
- **Cause:** A duplicate writes to its slot, and a rollback and a push reserve different keys.
  If neither saw the other, the duplicate's higher `major` won. If the rollback saw it, it left the slot to it, as to any later write. `deactivate --team` had both races too.
- **Fix:** A write that selects what its slots have already is a **repetition**, which raises only `minor`. Among the writes that follow one head, the order is: deactivation, repetition, rollback or a team's removal, push.
  So any number of repetitions lose to each write that may take no reservation of their slot. A single deactivation does reserve it, and across a partition [the repetition still wins](delayed-write-undoes-unchanged-write.md).
  A rollback or a team's deactivation that finds only repetitions after the head that it names gives `conflict`. It cannot go on, since it may be a delayed request, which the repetition has followed.
- **Rejected:** A shared reservation of the pool's rollback key. A duplicate would need two arbiters, and would still displace the pushes that reserve nothing.
- **Cost:** That `conflict`. Across a partition, a duplicate loses to a rollback or a team's removal, as in 3e43869e, and its wait fails. A rollback always beats a concurrent deactivation in a slot that it changes, where a hash decided.
  Each write of a rollback has 2 or 3 more bytes. A contribution whose repetition has lost to a replacement is `inactive` with `conflict`.
- **Test:** `write/plan/slots/tests/repetitions.rs`, `no_repetition_displaces_a_simultaneous_push_without_a_guard`, and the script of this name.
- **Changed checks:** The simulation's oracle and the history checker required every push to beat a rollback. They now exempt a repetition, and accept a rollback's `conflict` beside one.
