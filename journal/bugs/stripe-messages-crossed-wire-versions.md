# Stripe messages crossed wire versions

- **Found by:** an independent model-run check of a fleet with both releases.
- **Symptom:** Upgraded nodes outvoted healthy members in nearly every shared merge, and computed those stripes again. The served bytes were right.
- **Cause:** Wire 6 changed the stripe messages and the stripe's hash, but cells and their connections ignored the version. The simulation has one stripe protocol, so it could not show this.
- **Fix:** A cell has members of one wire version, and both ends of a stripe connection refuse the other. A node of the previous release still asks upgraded ones, and computes what they refuse.
- **Tests:** `a_member_is_a_candidate_for_a_cell_only_after_its_upgrade`. The refusal was checked once with both binaries: 0 outvoted owners in 4 pushes, against 13.
