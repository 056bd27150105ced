# Lost blobs kept an idle fleet talking

- **Found by:** Simulation seeds 962008056 and 971003167, with `--sharing --chains`.
- **Symptom:** With a base and a chain lost on every node, an idle node sent 2,159 B/s, above the bound of 2,000.
- **Causes:** A member whose pool was blocked reported its ready write to the proposer 4 times a second, and got a cut each time. The proposer also counted it as busy.
  And each node asked all its neighbors for the lost blobs every 16 s, which each answered with its partial copies.
- **Fix:** A blocked member reports no write. Once a complete search has found no holder of any of a node's missing blobs, it asks every 32 s.
- **Cost:** If such a blob returns and its announcement is lost, a node learns of it up to 16 s later. A new link is still asked at once.
- **Tests:** `a_member_that_has_lost_the_base_sends_no_reports_of_its_ready_write` and `blobs_without_any_holder_are_requested_at_half_the_rate`. The seeds were not replayed, since the fix alters them.
