# Replacing its only holders lost a retained payload

- **Found by:** an independent model-run test of upgrades and operations, as a lead.
- **Symptom:** In a fleet of 96 nodes, 3 retained a replaced payload. After their replacement its version gave `version_gone`.
- **Cause:** A new node asked only its linked peers what they retain.
- **Fix:** A node that starts without any blob also searches the fleet for the retained blobs that no peer has listed, if their removal is within the
  period. A handover at the shutdown was not built, since payloads of several GB would not finish in its 15 s.
- **Test:** `a_new_node_copies_the_retained_payloads_that_only_unlinked_nodes_hold`, and the script `replacement_loses_rare_payload`.
- **Cost:** One fleet-wide query for each 1,024 such blobs, and about 20 s more until the node is ready if one is found. [A later fix](backfill-search-misses-holder.md) repeats it.
