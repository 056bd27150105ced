# Lagging node mixes Hub modules

- **Found by** an independent model-run test of the clients.
- **Symptom.** Behind a load balancer, sentence-transformers loaded a new transformer with the cached module of a retracted contribution.
- **Cause.** The lagging node resolved the tokenizer's name to its own commit. It then refused the modules, and the client took them from that commit.
- **Fix.** The name of a tokenizer file or a module resolves to the cookie's version, also on a node that lacks it. A failed `HEAD` request for the redirect's target is reported like a failure of the name. See [running downloads](../running-downloads.md).
- **Test.** `a_node_that_lacks_the_version_of_a_load_resolves_the_name_to_it` and `a_refused_target_of_a_redirect_is_a_missing_revision`.
- **Cost.** A lagging node fails a running load's tokenizer too. After an aborted load, that thread's tokenizers come from its commit until it reads a model's config or `modules.json`, or until a [retraction](tokenizer-rewinds-cached-main.md). [Before huggingface_hub 2.9](hub-download-by-commit-is-not-retried.md), a failed `HEAD` request by commit raises `RevisionNotFoundError`, and has status 429 instead of 5xx.
