# A long combined block list prevented a freeze

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** With a combined policy of 1,200 names of 64 characters, `--freeze` gave `too_large`.
- **Cause:** Each write had the whole policy, which exceeded one record of 64 KiB.
- **Fix:** Such a write omits the unchanged block list, which stays in the earlier records. Its replicas store those too.
- **Test:** `a_block_list_that_exceeds_a_record_prevents_no_other_change` in `write/plan/tests/governance.rs`, and the script of this name.
- **Cost:** A change of the block list itself must still leave a policy of about 900 of the longest names.
