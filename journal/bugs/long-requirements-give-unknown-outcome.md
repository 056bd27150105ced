# Long requirements gave `outcome_unknown`

- **Found by:** an independent model-run test of inputs.
- **Symptom:** A promotion within the documented limits was retried until its timeout.
- **Cause:** Its URL exceeded the limit of 16 KiB, and the client took the 431 without an error body for a broken connection.
- **Fix:** The limit is 32 KiB, which holds the longest requirements, and 414 and 431 give `too_large`. Requirements in the body would be ignored by a node of the previous release.
- **Cost:** A connection may buffer 16 KiB more.
- **Test:** `test_a_promotion_takes_the_longest_requirements`.
