# Live model never falls back from aborted patch

- **Found by** an independent model-run test of the inputs.
- **Symptom.** At a node with a full disk, `follow_model` requested the same failing patch for good, and missed a rollback.
- **Cause.** Its download fell back only after a malformed patch or a wrong hash. An aborted response is a transport error.
- **Fix.** Files and live models share `run_with_patch_fallback`, which falls back after any failure of a patch.
- **Test.** `test_downloads_the_whole_model_after_an_aborted_patch`.
- **Cost.** A connection that breaks during a patch costs a whole download. So does a version whose tied copies differ, before its refusal.
