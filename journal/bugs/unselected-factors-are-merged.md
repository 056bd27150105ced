# Unselected factors are merged

- **Found by** an independent model-run test of inputs.
- **Symptom.** Factors that PEFT does not load were merged.
- **Cause.** Only missing modules were compared with the config.
- **Fix.** Such an adapter is refused. Dropping the factors would hide which of the two files is wrong.
- **Test.** `test_refuses_factors_that_the_config_does_not_select`.
- **Costs.** An adapter with a narrowed config must be saved again.
