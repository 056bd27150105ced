# A team's removal waited only for its first plan's slot writes

- **Found by:** a reading of the client, while [the outcome of a write](../write-outcomes.md) was designed.
- **Symptom:** With over 5,000 live contributions, `deactivate --team --wait fleet` succeeded although a later plan had lost a slot against a concurrent push.
- **Cause:** Each plan is one batch with its own write id. The client dropped all but the first, which covers the later records and not their outcomes.
- **Fix:** The command waits for each plan's id, within one `--wait-timeout`.
- **Cost:** One more wait for each 5,000 contributions. The printed `write_id` is still that of the first plan.
- **Test:** `test_a_team_removal_fails_its_wait_if_any_plan_has_lost`, in which a proxy splits the plan.
