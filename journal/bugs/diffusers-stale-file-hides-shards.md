# Diffusers stale file hides shards

- **Found by** an independent model-run test of inputs.
- **Symptom.** An earlier single file was pushed instead of the later shards.
- **Cause.** The shard index of diffusers was no conventional name.
- **Fix.** A directory with both is refused.
- **Test.** `test_refuses_a_stale_diffusers_file_beside_shards`.
- **Costs.** The user deletes one, or passes its path.
