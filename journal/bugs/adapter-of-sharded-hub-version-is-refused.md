# Adapter of sharded hub version is refused

- **Found by** an independent model-run test of the clients.
- **Symptom.** Plain LoRA on a version in Hub shards was refused as trained on another base.
- **Cause.** The shards have no set digest, and their config has no mark.
- **Fix.** The commit that `huggingface_hub` records names the version, with which the shards are compared.
- **Test.** `test_a_hub_commit_identifies_the_base_of_an_adapter` in `python/tests/test_parents.py`.
- **Cost.** A download of that version.
