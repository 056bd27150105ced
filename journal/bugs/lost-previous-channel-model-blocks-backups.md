# A lost model of a channel's earlier version blocked every backup

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `backup create` failed at every node until two further promotions, while no alert fired.
- **Cause:** It required every pinned file, although no command unpins a channel's earlier version.
- **Fix:** It waits for such a file, and then warns and stores the rest. So it does for the payloads of a fold, which an earlier release may have evicted everywhere.
- **Test:** System tests `only_the_model_of_a_channels_current_version_blocks_a_backup` and `the_replaced_payload_of_a_fold_is_kept_but_awaited_only_once`.
- **Cost:** The first run after the loss waits for `--retry-timeout`.
