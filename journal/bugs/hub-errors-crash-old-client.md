# Errors crashed huggingface_hub 0.26

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `AttributeError` instead of the client's own exception.
- **Cause:** The Hub's `error` is a string, and the node's was an object.
- **Fix:** One middleware converts every error of a Hub path.
- **Test:** `assert_hub_error` in the system tests.
- **Cost:** The body of these errors has another form.
