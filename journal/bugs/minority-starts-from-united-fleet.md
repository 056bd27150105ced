# A minority started from a fleet with which its own had never linked

- **Found by:** reading the code of unions, and shown in the simulation.
- **Symptom:** A fleet stopped between `fleet unite` and its first link. One stale node caught up with the other fleet, and served without its own fleet's last write.
- **Cause:** `fleet unite` checked the other fleet's majority, but the link that it permits may open much later.
- **Fix:** Each such link repeats that check for both ends, until a united member has been heard, which the `members` file keeps. A node sends `MajorityMissing` before its first hello. Its hello omits the united id, and only its
  reply names it as the shared id. That majority leaves out the united members, since otherwise two fleets of equal size could never link after a stop.
- **Cost:** Such a minority waits for its majority or `--whole-fleet-start`, and the other fleet may raise the alarm for a foreign fleet meanwhile. A cold start sends one more message on each link.
- **Test:** `the_first_link_of_a_union_needs_a_majority_of_each_fleet`, and `a_minority_does_not_start_from_a_united_fleet_that_has_never_linked_with_its_own`.
