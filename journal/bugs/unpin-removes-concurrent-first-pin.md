# An unpin removes its team's concurrent first pin (open)

- **Found by:** a model-run review of [the admitted gaps](../admitted-gaps.md), which showed it on real nodes.
- **Symptom:** One side of a partition pinned a version and unpinned it. The same team's acknowledged pin on the other side was removed at the heal.
- **Cause:** An unpin [names the teams](unpin-removes-unobserved-pin.md) whose pins it has observed. Only a repeated pin has an identity of its own.
- **Possible fix:** Store the `request_id` of [a first pin too](../admitted-gaps.md#attempts).
- **Test:** `unpin_removes_concurrent_first_pin`, an expected failure.
