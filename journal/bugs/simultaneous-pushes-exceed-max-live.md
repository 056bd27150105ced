# Simultaneous pushes exceeded `--max-live`

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** With a limit of 1, two of a team's 5 simultaneous pushes succeeded on a connected fleet. Another run of 10 such rounds had no excess.
- **Cause:** The guard returns a team's slot writes that a replica has. A push that is still in phase one has no record yet.
- **Fix:** Under a limit, a write that fills a slot [reserves](../conditional-writes.md) its team's count, at the arbiter of that team's slots.
- **Cost:** Under a limit, those writes of one team commit at about one in each round trip to the arbiter. A replacement of a live contribution does not wait for them.
- **Test:** `simultaneous_pushes_of_a_team_do_not_exceed_max_live`, and the script `simultaneous_pushes_exceed_max_live`.
