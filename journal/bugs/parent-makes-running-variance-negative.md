# Parent makes running variance negative

- **Found by** an independent model-run test of inputs.
- **Symptom.** A second round with `--parent` gave negative variances and NaN.
- **Cause.** The parent was subtracted from running statistics, whose average a merge adds to the base.
- **Fix.** Changed statistics are relative to the base, so the result is an average of valid ones.
- **Test.** `test_averages_the_running_statistics_of_a_second_round`.
- **Costs.** Such a push needs the base too. What a short training keeps of the parent's statistics survives a retraction.
