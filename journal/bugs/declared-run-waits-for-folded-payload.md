# A run with a declared start fails while its node fetches an earlier round (open)

- **Found by:** an independent model-run test of `b672cbb3`.
- **Symptom:** `PushCallback(parent="base")` with weights that were changed after the load raises `catching_up` at an ephemeral node that needs over 40 s for the team's folded payload. Release 3e43869e accepts the push.
- **Cause:** Since `7059144e`, such a push is compared with the earlier rounds. Since `b672cbb3`, the node says that the payload has not arrived, instead of calling it deleted.
- **Attempt:** The client repeated its query without that payload. The push then failed after 82 s, since the node also lacked the earlier round's base.
- **Why both fixes stay:** Accepting the push without either sample would cancel the earlier round whenever a node lags, which is worse than a retryable refusal.
- **Test:** `declared_run_waits_for_folded_payload`, an expected failure.
