# Resumed run takes base of recreated pool

- **Found by** independent model-run tests of the workflows and of the clients.
- **Symptom.** The next round took the pool's name, and a resumed job subtracted the new base. The other team's update fell from 1.00 to 0.00. A running LoRA job pushed to the new pool too.
- **Cause.** A start from the base was recorded as an empty digest under the pool's name, and resolved again at the resumption.
- **Fix.** The [record](../run-starts.md) has the base's hash. The callback compares it before each push, and pushes to the address that it has compared.
- **Test.** `test_after_the_pool_is_created_again` and `test_a_running_job_pushes_nothing_to_a_pool_that_has_taken_the_name` in `python/tests/test_resumed_runs.py`.
- **Cost.** Each push of the callback runs one more command, which reads the pool's summary.
