# A member that had fallen behind merged the whole model alone

- **Found by:** a run of `train` on separate machines, and an independent model-run test of cells.
- **Symptom:** A member whose host took most of its CPU time needed 20 to 56 s for one version. If a few peers still had its payloads, they computed every stripe twice for it.
- **Cause:** It asked for the set of all its ready writes, which no other member had merged, and which had a payload that the owners had deleted. It abandoned that job only once it held the payloads of every cut, which never happened under a steady load. A job that reached its deadline was never abandoned.
- **Fix:** It [follows the cuts in their order](../slow-members.md), abandons a job for any newer cut that it can follow, and asks no other peer once most have refused.
- **Cost:** A write behind a missing payload of a cut now always waits for its pause of 1.5 s. Before, only the rest of that time since the last version did.
- **Tests:** `a_refused_job_is_abandoned_while_the_payloads_of_later_cuts_keep_arriving`, `a_node_that_most_peers_refuse_asks_the_others_only_for_their_own_stripes` and the tests beside them.
