# A node with fewer than 2 links refused a write at once

- **Found by:** A stricter oracle, with seeds 143002694 and 143000441 on `437b604`.
- **Symptom:** Just after a reset of its links, a node answered `refused` within a millisecond, although it could reach other nodes.
- **Cause:** A write that names something unknown to its entry node first asks the peers. That refresh ended when every link had answered, even if there was none.
- **Fix:** The refresh of a write lasts until 2 peers have answered, or for 3.5 s, and dials meanwhile.
- **Test:** `the_refresh_of_a_write_without_links_lasts_until_it_has_dialed`.
- **Cost:** An isolated node refuses such a write after 3.5 s instead of at once.
