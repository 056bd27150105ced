# During an upgrade, a duplicate push displaces a push (open)

- **Found by:** an independent model-run test of the fixes of reservations and scores.
- **Symptom:** With a round trip of 200 ms, 4 of 26 pushes through a node of 3e43869e lost against a repetition of their predecessor through an upgraded node.
- **Cause:** A duplicate writes to its slot, so that no delayed request undoes it, and the old node takes no reservation.
- **Possible fix, not tried:** A duplicate only confirms the head until the fleet is finalized.
- **Test:** The script of this name, an expected failure.
