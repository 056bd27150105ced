# Moved parent cancels contribution

- **Found by** an independent model-run test of inputs.
- **Symptom.** `--parent production` after a promotion subtracted a later version, which cancelled another team's delta. So did a directory that was pulled again, or was another pool's.
- **Cause.** Nothing compared `--parent` with the input.
- **Fix.** Unless it is a digest, `--parent` must be the version in the input's config. Without that evidence, a name that has had several versions is refused, and so is a directory whose version the pool does not know. A directory that was pulled again is then still accepted. See [the design](../pushing-what-was-trained.md#the-parent).
- **Test.** `test_refuses_a_parent_that_has_moved` and `test_refuses_the_parent_of_another_pool` in `python/tests/test_parents.py`.
- **Cost.** A state dict needs a digest or a directory instead of a channel that has moved.
