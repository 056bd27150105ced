# A policy refused the retry of a saved push

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** The HTTP retry of a live push got 403.
- **Cause:** The check before the upload took every body for a new contribution.
- **Fix:** If the team has pushed before, the node hashes a refused plain body without storing it, and plans a known payload as a duplicate.
- **Test:** `a_policy_accepts_the_http_retry_of_a_saved_push` in the system tests `slot_plans::`, and `testing/cases/bugs/policy_refuses_saved_push.py`.
- **Cost:** That refusal follows the body. An encoded body is still refused before it is read, since the command line offers its hash first.
