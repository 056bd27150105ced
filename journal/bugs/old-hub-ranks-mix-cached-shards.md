# transformers 4.46 mixed cached shards with those of a later version

- **Found by** an independent model-run test of the clients.
- **Symptom.** Of two ranks with one cache, the second loaded the shards of two versions if the name moved after it had read the config.
- **Cause.** The client takes each cached file at its config's commit, but the node moved its load to the current version at the first request for weights.
- **Fix.** For a release before 4.57, a sharded load keeps the version of the config that its process has read last.
- **Cost.** Such a load fails if that version has been retracted meanwhile.
- **Test.** `a_process_that_may_have_cached_shards_keeps_the_version_of_its_config` in the system tests, and `old_hub_ranks_mix_cached_shards`.
- **Limit.** A node cannot tell that a process passes an earlier config than the one it has read last.
