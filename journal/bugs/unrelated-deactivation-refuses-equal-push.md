# Another team's deactivation made an equal push fail

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** A slow rank's push got `conflict` after the run's next push, if any deactivation in the pool had separated the ranks' reads of the head.
- **Cause:** [An earlier fix](delayed-push-undoes-deactivation.md) put a digest of the pool's deactivations into the head, from which a push derives its write id.
- **Fix:** The write id omits that digest. An attempt at an earlier release is still found by its own id.
- **Test:** `equal_pushes_are_one_write_despite_a_deactivation_between_their_head_reads` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** None.
