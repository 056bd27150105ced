# Pull before training records wrong parent

- **Found by** an independent model-run test of the clients.
- **Symptom.** A resumed run cancelled another team's contribution.
- **Cause.** A pull between the load and the training made the checkpoints record the later version as their parent.
- **Fix.** The mark in the model's config prevails over its directory. Any other parent that contradicts the mark is checked before the training.
- **Since [declared parents](../lineage.md#declared-parents),** `train()` refuses, and names both digests.
- **Test.** `test_names_the_loaded_version_after_a_pull_before_the_training`.
- **Cost.** A download of the loaded version.
