# Copy of half written checkpoint is accepted

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A copy without modification times of a checkpoint that a trainer was overwriting passed, with shards of two saves.
- **Cause.** Only modification times tell two saves apart.
- **Not fixed.** I loaded the mixed directory and saved it with `save_pretrained`, and every file had the same bytes. So the input is also a valid
  save, of a model whose later layers were frozen, and any check that refuses one refuses the other. The size of the update is no evidence either:
  its ratio between neighboring shards was 1.49 at the seam, and from 0.41 to 4.38 in the whole save.
- **Test.** The script `copy_of_half_written_checkpoint_is_accepted`, at `d9e2014f`. The manual states the limit.
