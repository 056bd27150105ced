# A resumed member moved the sums of its cell

- **Found by:** An independent model-run test of cells.
- **Symptom:** A member was paused during a burst of 120 replacements. After it had resumed, a push took 21 times as long on the others.
- **Cause:** It asked for a set from before the burst. Each owner moved its only sums to that set, and the cell's next version moved them back.
- **Fix:** The set of a minority is [derived from copies](../derived-sets.md) of the sums.
- **Test:** `the_set_of_one_peer_gets_the_same_hash_as_a_job_and_leaves_the_sums_unchanged`, the tests of `share/owner.rs`, and the script of this name.
- **Still open:** The first push after the return. The member is an owner again at once but must rebuild its sums, so the cell waits for it and then for replacements without sums.
  On a saturated machine that took 3.3 s against the script's limit of 2.9 s, and 3.1 s in its control. The script has not run on an idle machine, and stays an expected failure.
  An owner could refuse a quorum whose common reference it has never computed, or the member that owned a stripe meanwhile could be its first replacement. Neither was built.
