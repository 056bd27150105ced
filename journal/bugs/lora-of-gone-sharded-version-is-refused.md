# Lora of gone sharded version is refused

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Plain LoRA on a sharded Hub download was refused as trained on another base after a retraction.
- **Cause.** A gone version was treated as an unknown one.
- **Fix.** If the first shard has not been written since its download, the model counts as a version, like a pulled one.
- **Test.** The script, and `test_accepts_lora_of_a_gone_download_unless_it_is_modified` in `python/tests/test_parents.py`.
- **Cost.** None.
