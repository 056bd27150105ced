# Adapter of earlier version in custom cache is refused

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Plain LoRA on a model from `cache_dir=` was refused after another push.
- **Cause.** A model records neither its cache nor its commit.
- **Fix.** The response of `POST /parent` lists the team's last downloads, and a model without files is compared with those. An earlier attempt through `/proc/self/maps` failed for a real download.
- **Test.** `test_finds_the_start_of_a_model_without_files_among_the_downloads` in `python/tests/test_training_start.py`.
- **Cost.** Up to 8 downloads. The push still needs `parent=` if another node served the model, or if the node has restarted.
