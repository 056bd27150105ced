# Python's pull refuses `lambda_`

- **Found by** an independent model-run test of the clients.
- **Symptom.** `pull(recipe={"lambda_": 0.5})` failed, although the other methods use that name.
- **Cause.** The key became the flag `--lambda-`.
- **Fix.** A flag omits the trailing underscore of its name.
- **Test.** `test_pull_accepts_both_spellings_of_lambda`.
- **Cost.** None.
