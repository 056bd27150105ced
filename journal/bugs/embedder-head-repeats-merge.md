# Embedder head repeats merge

- **Found by** an independent model-run test of the clients.
- **Symptom.** A run without `parent=` started from a version that had changed only a Dense module. That delta counted twice, and once after its retraction.
- **Cause.** The callback compared only the encoder with the base, and then declared the base.
- **Fix.** It compares the wrapper's tensors too, and only [a complete comparison](../start-comparison.md) declares a parent.
- **Test.** `test_refuses_a_version_that_differs_from_the_base_in_the_head` in `python/tests/test_wrapped_heads.py`.
- **Cost.** The pretrained model inside such a wrapper is compared twice.
