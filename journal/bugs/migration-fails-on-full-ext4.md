# A restarted node on a full ext4 disk could not allocate a model

- **Found by:** an independent model-run test of the operations.
- **Symptom:** After root had filled the disk, an unprivileged node could not be upgraded. Once the migration needed no space, it started but served nothing.
- **Cause:** A start deletes the models, and ext4 gives freed blocks to root's reserve first.
- **Fix:** A start on a full ext4 disk keeps the model files, and each pool's first merge overwrites one. If a pool that the node has served has no such file, as after a
  pin of its model, and the disk refuses a new one, the model stays in memory whatever its size.
- **Test:** The script of this name, `full_ext4_refuses_model_beyond_memory`, and `reuses_one_file_of_the_pool_and_deletes_the_others`.
- **Cost:** Such a start deletes the unused files only after its first publications. A model without such a file needs room in memory or on the disk.
