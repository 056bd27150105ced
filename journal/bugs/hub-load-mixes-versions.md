# transformers 4.46 loaded shards of two versions

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A push between two shards gave a mixed model without an error.
- **Cause:** `get_checkpoint_shard_files` requests each shard by the name.
- **Fix:** A process's shards are of the version at which it requested the model or the index. See [running downloads](../running-downloads.md).
- **Test:** `a_process_gets_all_shards_of_one_version` in the system tests.
- **Cost:** Memory for each running load. Behind a load balancer, that client is refused for `main` and channels.
