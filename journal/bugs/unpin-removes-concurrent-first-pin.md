# An unpin removed its team's concurrent first pin

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** One side of a partition pinned a version and unpinned it. The same team's acknowledged pin on the other side was removed at the heal.
- **Cause:** An unpin [names the teams](unpin-removes-unobserved-pin.md) whose pins it has observed. Only a repeated pin had an identity of its own.
- **Fix:** Each attempt of a pin with a `request_id` stores a `RepeatPin`: a first pin, a repin, and a duplicate with an outdated `head`. No repetition supersedes the earliest live one, so the listing keeps its team and time. A replica reports each such pin that an unpin's entry node lacks.
- **Cost:** One byte in record kind 26. A pin whose outcome was unknown can take effect after an unpin that has not observed it. Simultaneous pins of one team count toward the 512 names of an unpin, beyond which it removes every pin up to its revision.
- **Limit:** A pin without a `request_id` equals its team's retry, which must not undo the unpin. Until `fleet finalize`, no record can store the id, since 3e43869e must read it. Two `should_panic` tests in `write/plan/tests/repetitions.rs` show these.
- **Test:** `an_unpin_spares_a_concurrent_first_pin_or_repin_of_its_team_but_no_retry`, and the script `unpin_removes_concurrent_first_pin`.
