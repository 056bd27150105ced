# A version search fails at the rate limit

- **Found by** `test_after_the_pool_is_created_again`, once.
- **Symptom.** A push got `overloaded` instead of the refusal that names its cause.
- **Cause.** A search repeated a refused flood once, without a delay. Since f1158e8f, `pool create` can use 16 of an account's burst of 30 floods, and a push then searches several times.
- **Fix.** A search floods up to 5 times, with delays from 100 to 800 ms. It starts no third flood after 4 s.
- **Cost.** A search that stays refused gets `overloaded` 1.5 s later.
- **Test.** `test_a_search_for_a_version_waits_for_the_rate_limit` in `python/tests/test_parents.py`.
