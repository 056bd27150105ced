# A restarted node on a full ext4 disk could not allocate a model

- **Found by:** an independent model-run test of the operations.
- **Symptom:** After root had filled the disk, an unprivileged node could not be upgraded. Once the migration needed no space, it started but served nothing.
- **Cause:** A start deletes the models, and ext4 gives freed blocks to root's reserve first.
- **Fix:** If the disk refuses the model of a pool that this node has served before, and it has no file to overwrite, the model stays in memory whatever its size.
- **Test:** The script of this name.
- **Cost:** It takes a part of the memory for models. A model that exceeds that part still needs free space.
