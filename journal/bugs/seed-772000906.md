# The oracle missed the peer whose fleet a node had adopted

- **Found by:** the simulation, as `CatchUpBeforeServing` in seed 772000906 of `b87149b6`.
- **Symptom:** An empty node adopted a fleet, synced with two stale nodes as promised, and caught up without a fleet fact. The oracle counted one stale contact.
- **Cause:** The oracle records a contact when a link opens during a catch-up. This link opened while the node was still caught up without a fleet, and its greeting caused the adoption.
- **Fix:** The links that outlast an adoption are contacts of the next catch-up. The product is unchanged.
- **Test:** `a_repeated_catch_up_has_only_the_open_links_as_contacts` in `testing/sim/src/oracle/versions.rs`. The seed passes.
