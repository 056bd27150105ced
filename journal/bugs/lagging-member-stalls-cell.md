# The set of one lagging member stalled its cell

- **Found by:** An independent model-run test of cells, after a run on 16 machines in which a small push took 20 s.
- **Symptom:** One member lacked a payload and asked for a set of its own. An unrelated push, or a retraction, then took 40 times as long on every other member.
- **Cause:** An owner served a session that had been open for 3 s before all others, until its last stripe. It also told the waiting requesters that it was busy, so none replaced it.
- **Fix:** An owner computes the cell's current set first, and [derives every other set](../derived-sets.md) on a second thread that pauses for it.
- **Test:** The tests of `share/owner.rs`, `old_requests_for_other_sets_make_no_member_fall_back`, and the scripts `lagging_member_stalls_cell` and `lagging_member_delays_retraction`.
- **Cost:** The lagging member waits 0.25 s longer, and gets an eighth of an owner's time while the cell's set has work.
