# Callback trusts parent of Hub load

- **Found by** an independent model-run test of the clients.
- **Symptom.** For a model from the Hub protocol, `PushCallback` subtracted `parent=` although that had another version, so a retracted delta returned. For a model that was loaded from the base, it cancelled the parent's contributions.
- **Cause.** The weights were compared only if the model's directory contradicted `parent=`.
- **Fix.** `verify_parent` compares the weights with the selected parent, the loaded directory or the cached Hub revisions, and the base. It takes the one that is equal. Other weights need a record of their version or the whole digest. The comparison includes the originals of `modules_to_save`.
- **Test.** `python/tests/test_start_weights.py`, and the script `callback_trusts_parent_of_hub_load`.
- **Cost.** Rank 0 reads the parent at the start, and the base if that differs. Modified weights without a record need the whole digest.
- **Limit.** A record or a whole digest is trusted for weights that equal no available model. So is `parent=` if no node resolves it, or if no tensor can be compared, as under ZeRO-3.
