# Late push repeats folded training

- **Found by** an independent model-run test of the admitted limits.
- **Symptom.** A run's next plain delta was accepted in its slot of the next round, and the model had the folded step twice.
- **Cause.** A delta could not declare a parent, and counted as trained from the current base.
- **Fix.** `--parent` declares the start of a delta too, and the node refuses one without it in a slot that was folded. A client sets `force` for each converted input, so the client itself refuses a delta with `--force` in any slot after a fold.
- **Test.** `test_a_delta_needs_a_parent_in_a_folded_slot` in `python/tests/test_rounds.py`.
- **Cost.** A team that pushes deltas to the same slot in each round passes `--parent base`. Over plain HTTP, `force=true` skips the check.
