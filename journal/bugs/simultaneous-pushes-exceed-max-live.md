# Simultaneous pushes exceed `--max-live` (open)

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** With a limit of 1, two of a team's 5 simultaneous pushes succeeded on a connected fleet. Another run of 10 such rounds had no excess.
- **Cause:** The guard returns a team's slot writes that a replica has. A push that is still in phase one has no record yet.
- **Possible fix:** [Reserve](../conditional-writes.md) the team's count, like a slot.
- **Test:** `simultaneous_pushes_exceed_max_live`, an expected failure that depends on timing.
