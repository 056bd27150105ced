# A pool with the largest header could not be pulled

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Every `pull` to a directory failed.
- **Cause:** A model's header is its base's plus metadata, but had the same limit.
- **Fix:** Readers of local files allow 4 KiB more, so existing pools work too.
- **Test:** `pulls_a_model_whose_base_has_the_largest_header` in the system tests.
- **Cost:** None.
