# A lost model of a channel's earlier version blocked every backup

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `backup create` failed at every node until two further promotions, while no alert fired.
- **Cause:** It required every pinned file, although no command unpins a channel's earlier version.
- **Fix:** It waits for such a file, and then warns and stores the rest.
- **Test:** System test `only_the_model_of_a_channels_current_version_blocks_a_backup`.
- **Cost:** While the file is lost, each run waits for `--retry-timeout`.
