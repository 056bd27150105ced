# Python errors lack class

- **Found by** an independent model-run test of clients.
- **Symptom.** A full `TMPDIR` raised `SafetensorError`, and `request_timeout` the base class.
- **Cause.** Errors of saving and of starting the binary were not converted, and five codes had no class.
- **Fix.** They are converted. An unknown code, or `internal`, is an `OutcomeUnknownError`.
- **Test.** `test_a_local_failure_is_a_client_error` and `test_every_code_of_the_api_has_a_class` in `python/tests/test_training.py`.
- **Cost.** None.
