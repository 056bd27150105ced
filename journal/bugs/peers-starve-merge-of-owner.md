# The requests of its peers starved the merge of an owner

- **Found by:** The simulation, seed 91004931 on `1060378`.
- **Symptom:** With merges of 40 s and a single stripe, one node's merge had not ended after 239 s.
- **Cause:** A node that falls back asks itself for the stripes, and those requests waited behind all earlier ones of its peers. Each distinct set among them cost a merge.
- **Fix:** After the time of two local merges, the node's own requests go first. The seed then converges in 205 s on `1060378`, within its limit of 245 s.
- **Test:** `the_requests_of_peers_do_not_starve_the_fallback_of_an_owner`. It runs the simulated queue; the same change in the node's queue has no test of its own.
- **Cost:** The peers of such a node get their stripes later, and may fall back too.
