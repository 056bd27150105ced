# Embedder parent cancels head

- **Found by** an independent model-run test of the clients.
- **Symptom.** The directory of `parent=` was pulled again before `train()`, and gained a delta of the Dense module. The push cancelled that delta.
- **Cause.** The equal encoder confirmed the later version, and overwrote the mark.
- **Fix.** A [partial comparison](../start-comparison.md) confirms nothing, and the version that matches better refuses the run.
- **Test.** `test_refuses_a_parent_that_differs_in_the_head` in `python/tests/test_wrapped_heads.py`.
- **Cost.** A wrapper whose own tensors differ from the parent's needs the mark or a declared parent.
