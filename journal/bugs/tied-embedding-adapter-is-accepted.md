# Tied embedding adapter is accepted

- **Found by** an independent model-run test of inputs.
- **Symptom.** An adapter of one use of a tied embedding passed for encoder-decoder classes, Marian, CTRL and XLNet.
- **Cause.** Heads and embeddings were recognized only by common names.
- **Fix.** The classes with a head and the declared ties are exported.
- **Test.** `test_refuses_an_adapter_of_one_use_of_a_tied_embedding`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
