# Recipe lockfile breaks at slot change

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A trial's lockfile failed once its contribution was staged for another slot.
- **Cause.** `with` displaces by the current slots.
- **Fix.** If the derived set differs, the client repeats the request with the difference in `with` and `without`. An id of the origin with a weight displaces nothing.
- **Test.** `the_lockfile_of_another_recipe_is_independent_of_later_slots`.
- **Cost.** The node derives two models. Two added contributions that now have one slot are still refused.
