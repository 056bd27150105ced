# Tokenizer's config read breaks Hub load

- **Found by** an independent model-run test of the clients.
- **Symptom.** A push during a load of cached weights gave an error, or modules of another version.
- **Cause.** `AutoTokenizer` may read the config again, which made the cookie's version ambiguous.
- **Fix.** The tokenizer's first request fixes the version, and is redirected to its commit. See [running downloads](../running-downloads.md).
- **Test.** `a_tokenizer_does_not_move_a_load_of_cached_weights`.
- **Cost.** None.
