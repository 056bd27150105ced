# A repeated union succeeded before the fleets had linked

- **Found by:** [an earlier fix's limit](wait-after-union-omits-other-fleet.md), which an independent model-run test showed on real nodes.
- **Symptom:** `fleet unite` failed during a partition, and its repetition succeeded. `retract --wait fleet` then succeeded while the other fleet served the delta.
- **Cause:** Only the alarm knew the other fleet's nodes, and the union's record ended the alarm.
- **Fix:** The union stores those nodes in `MemberUnited` records. They are members from then on, so every wait covers them, and the command waits until one has been heard.
- **Cost:** If the other fleet never returns, an admin must remove those members.
- **Test:** `a_united_fleet_is_awaited_until_it_has_linked`.
