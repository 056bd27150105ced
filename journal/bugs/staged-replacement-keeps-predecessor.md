# A staged replacement kept its predecessor

- **Found by:** An independent model-run test of the core.
- **Symptom:** After `push --replaces A --stage` and the activation, the model had both checkpoints if A had moved or had two slots.
- **Cause:** The staging recorded one slot instead of the predecessor.
- **Fix:** It records the predecessor. The activation, its head and `pull --with` cover the predecessor's slots at that time.
- **Test:** `a_staged_replacement_takes_every_slot_of_its_predecessor` in the system tests `slot_plans::`, `a_delayed_activation_of_a_staged_replacement_undoes_no_write_to_its_new_slot`, and `testing/cases/bugs/staged_replacement_keeps_predecessor.py`.
- **Cost:** None. A staging of an earlier release still names one slot.
