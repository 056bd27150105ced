# Kept model files blocked a catch-up

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A node that started on a full ext4 disk never caught up.
- **Cause:** It kept its earlier models until its first publications, which need the records that had no space.
- **Fix:** It deletes them once a record lacks space before the catch-up.
- **Test:** `testing/cases/bugs/kept_models_block_catch_up.py`.
- **Cost:** If root has taken the reserved blocks, such a node can then allocate no model that exceeds its memory.
