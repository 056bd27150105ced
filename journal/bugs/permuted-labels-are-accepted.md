# Permuted labels are accepted

- **Found by** an independent model-run test of the clients.
- **Symptom.** A classifier that was trained with the labels in another order gave a model with inverted predictions.
- **Cause.** Keys with `label` counted as settings, which are only listed.
- **Fix.** An output that has different labels in the two configs is refused. Case and the generated `LABEL_0` are ignored.
- **Test.** `test_refuses_a_head_whose_outputs_have_other_labels` in `python/tests/test_checkpoint_checks.py`.
- **Cost.** A renamed label, such as `neg` for `negative`, needs `--force`. An input without a config has no labels to compare.
