# Restaging ignores that its `--replaces` target was replaced (open)

- **Found by** an independent model-run test with a recorded history.
- **Symptom.** Staging a slot's earlier tensors with `--replaces` of a replaced id is acknowledged instead of giving `conflict`.
- **Cause.** `plan_slot_push` returns `plan_staging` for tensors that the slot has had, before `select_replaced_slots` runs.
- **Fix.** None has been tried.
- **Test.** The script of this name, which is expected to fail.
- **Cost.** None.
