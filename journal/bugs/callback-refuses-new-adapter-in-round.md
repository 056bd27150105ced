# The callback refuses a new adapter in a later round

- **Found by** an independent model-run test of lineage.
- **Symptom.** A run with `init_lora_weights="orthogonal"` was refused as already trained. No checkpoint was pushed of a run that had loaded a pin through the Hub protocol and never `main`.
- **Cause.** Any nonzero second factor counted as a training. The cached revisions were found through `main`.
- **Fix.** Orthogonal factors are untrained while their product is zero within the rounding of the weight's dtype. A pool's cached revisions are listed by its name.
- **Cost.** A smaller training than that rounding is missed. Sharded orthogonal factors, and other initializations with two nonzero factors, still need `parent=` in a later round.
- **Test.** The last two tests in `python/tests/test_resumed_runs.py`.
