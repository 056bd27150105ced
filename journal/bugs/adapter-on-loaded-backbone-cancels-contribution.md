# An adapter on a loaded backbone cancels another team's update

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** `load_state_dict` copies only the parent's backbone into the base. `Client.push` accepts a `PeftModel` of that with a saved `lm_head` and the
  parent's digest, and the other team's update of `lm_head` leaves the served model (coefficient 0.000, expected 1).
- **Cause:** `has_replaced_weights` (26f77bfe) removes `base_model_name_or_path` if the tensors outside the adapter equal the parent. That comparison omits the
  originals of `modules_to_save`, which still have the base's values. So the parent's head is subtracted from one that started at the base's.
- **Earlier builds:** A regression: 83ade6d6 refuses the push. Release `1060378` has the bug.
- **Fix:** `has_replaced_weights` also requires that those originals equal the parent, so the push is refused again.
- **Test:** `test_refuses_saved_modules_on_the_loaded_backbone_of_the_parent`, and the script of this name.
