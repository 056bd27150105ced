# A refused Hub client loaded its cached version

- **Found by:** the developers, who had documented it.
- **Symptom:** With an expired token, `from_pretrained` loaded an earlier version, which could have a retracted contribution.
- **Cause:** Hub clients fall back to their cache after every error but `RevisionNotFound` and `EntryNotFound`, and `resolve_revision` after every 5xx.
- **Fix:** A failure to resolve a name is `RevisionNotFound`, with a status below 500.
- **Test:** `test_a_refused_client_does_not_fall_back_to_its_cache`, and `a_refused_name_is_a_missing_revision_with_a_status_below_500` in the system tests.
- **Cost:** Clients do not retry such a request, `revision_exists` and `file_exists` return `False` for it, and a download from an absent pool raises `RevisionNotFoundError`.
