# Adapter of other pools base is accepted

- **Found by** an independent model-run test of the clients.
- **Symptom.** An adapter of a version of an unrelated pool was merged.
- **Cause.** Any version mark or set digest skipped the comparison with the base.
- **Fix.** Such a model is refused if most of its samples are closer to zero than to the base.
- **Test.** The script `adapter_of_other_pools_base_is_accepted`.
- **Cost.** A related model with a mark, such as a fine-tuned version, is still accepted.
