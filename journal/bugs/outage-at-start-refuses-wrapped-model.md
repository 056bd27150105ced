# An outage at the start of a run refuses a wrapped model's pushes

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** The pool's base is a module around a version of another pool. If no node answers when `train()` starts, `PushCallback` has its pushes
  refused as "trained from version ... (version_not_found)", although the node is back before the first step and the run started from the base.
- **Cause:** `format_wrapped_config` (92dd82d6) asks the pool once whether it knows the mark, and treats any error but `NotFoundError` as a yes.
  The result holds for the whole run, so each checkpoint gets the other pool's mark.
- **Earlier builds:** A regression. 83ade6d6 and release `1060378` pass.
- **Fix:** Each push repeats the request until a node has answered it.
- **Test:** `test_accepts_a_wrapped_base_after_an_outage_at_the_start`, and the script of this name.
