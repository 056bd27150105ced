# The replacement of a cancelled plain push lost its weight

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** `push --replaces` of a cancelled plain push with weight 0.25 got weight 1.
- **Cause:** Since `3948b173`, `get_head_contribution` omitted a cancelled plain push.
- **Fix:** It ignores cancellations, as it does for slot writes.
- **Test:** `the_replacement_of_a_cancelled_plain_push_inherits_its_weight`, and `testing/cases/bugs/cancelled_push_loses_weight.py`.
