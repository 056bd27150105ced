# The changelog let new clients use nodes of 3e43869e

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `pool create` of a pulled version failed at a node of 3e43869e with "unknown field `base_version`", although the upgrade steps said that such nodes suffice.
- **Cause:** Requests have gained `base_version` (creation), `earlier_payloads` (push), `independent_base` (fork), `head` (pin, unpin, deletion, restore) and `request_id` (pin). The last two are sent only after a response of an upgraded node. No route is new.
- **Fix:** The upgrade steps give the true order: clients follow the last node, and go back first. The code is unchanged, so these requests are still refused, with an error that says to upgrade the nodes.
- **Rejected:** Repeating the request without the field. `base_version` and `earlier_payloads` keep a retracted or folded contribution from returning, and an upgrade does not repair what was accepted without them.
- **Cost:** Clients stay at 3e43869e during a rolling upgrade.
- **Test:** `says_what_to_upgrade_if_a_node_lacks_a_parameter` covers the error.
