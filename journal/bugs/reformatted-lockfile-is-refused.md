# A reformatted lockfile was refused

- **Found by** an independent model-run test of inputs.
- **Symptom.** `pull` refused a lockfile in which a JSON tool had written `1.0` as `1`.
- **Cause.** It compared the recipes as JSON values.
- **Fix.** It compares the parsed recipes.
- **Cost.** None.
- **Test.** `accepts_a_lockfile_with_whole_numbers_without_a_fraction` in the system tests.
