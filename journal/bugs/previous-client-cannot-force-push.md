# The previous command line got advice that it could not follow

- **Found by:** an independent model-run test of upgrades and operations.
- **Symptom:** Its `push --force` was refused by upgraded nodes, with the advice to pass `--force`.
- **Cause:** The nodes' new checks need `force=true`, which that client does not send.
- **Fix:** The error and the changelog say to upgrade the client. Exempting earlier clients would let their checkpoints pass as deltas.
- **Test:** `test_refuses_a_checkpoint_as_the_body_of_a_push`, and the script, which needs the earlier binary.
- **Cost:** Such a push needs the new command line.
