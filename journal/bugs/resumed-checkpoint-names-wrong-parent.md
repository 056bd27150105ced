# Resumed checkpoint names wrong parent

- **Found by** an independent model-run test of the fixes for training.
- **Symptom.** The correct `--parent` of a resumed run was refused, and the advised one cancelled another team's contribution.
- **Cause.** A `Trainer` restores the weights but not the config, so `_mergemesh_version` named the later pull.
- **Fix.** A digest overrides the key, and the refusal of any other parent explains the resumed case.
- **Test.** `test_a_digest_overrides_the_stale_config_of_a_resumed_run` in `python/tests/test_parents.py`.
- **Cost.** A wrong digest is accepted, as in earlier releases.
