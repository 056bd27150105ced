# Tokenizer rewinds cached main

- **Found by** an independent model-run review of recent fixes.
- **Symptom.** After an aborted sentence-transformers load, a tokenizer load moved the cache's `refs/main` back to a retracted commit.
- **Cause.** The name of a tokenizer file resolved to the version of the load's cookie, which never expires.
- **Fix.** A node ignores the cookie for such a file if it knows of a retraction from that version. Modules keep the cookie's version.
- **Test.** `a_tokenizer_does_not_resolve_the_name_to_a_retracted_version`.
- **Cost.** The node asks no peer, so one without a local description of the version still follows the cookie. The cache can also still return to an older version that has no retraction.
