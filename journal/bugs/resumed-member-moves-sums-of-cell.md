# A resumed member moved the sums of its cell

- **Found by:** An independent model-run test of cells.
- **Symptom:** A member was paused during a burst of 120 replacements. After it had resumed, a push took 21 times as long on the others.
- **Cause:** It asked for a set from before the burst. Each owner moved its only sums to that set, and the cell's next version moved them back.
- **Fix:** The set of a minority is [derived from copies](../derived-sets.md) of the sums.
- **Test:** `the_set_of_one_peer_gets_the_same_hash_as_a_job_and_leaves_the_sums_unchanged`, the tests of `share/owner.rs`, and the script of this name.
- **Also:** The member was an owner again at once, so the first push waited for it and then for replacements without sums. It is now a [suspect from its return on](../slow-members.md), and starts no job in its first 1.5 s.
  On a saturated machine that push took 1.9 s against the script's limit of 3.5 s, in one run. Its replacements still lack sums, since they are not the members that owned its stripes meanwhile.
