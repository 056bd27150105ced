# Independent checkpoint is refused

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A first checkpoint that was trained from the base on another team's data, three times as long, is refused as a continuation of their version.
- **Cause.** Its config has no `_mergemesh_version`, so [a statistic of the weights](../lineage.md) decides.
- **Not fixed.** No test of the input can accept it and refuse a continuation. I trained the script's model for 30 steps from the base, and for 20 steps from
  the other team's 10-step checkpoint with its optimizer state. The weights were equal bit for bit. A version with one contribution is that checkpoint, and a load
  through the Hub protocol adds no mark, so the two inputs are the same files.
- **Test.** `the_base_as_parent_overrides_the_statistical_refusal` in the system tests.

Only the team knows where it started, and says so with `--parent`, which may be `base`. The refusal loses nothing, whereas an accepted continuation keeps a retracted contribution.

| Rejected | Reason |
|---|---|
| Accept a config without the mark | State dicts, Hub clients, plain HTTP and the pulls of earlier releases have none |
| Accept if no node has served the version | Serving nodes download every version, and `merge` reproduces one offline |
