# A channel's follower forgot a retraction that it had reported

- **Found by** an independent model-run test of the clients.
- **Symptom.** It left its node for a later move across a partition, whose version still had the contribution, and `MERGEMESH_RETRACTED` was empty.
- **Cause.** It cleared its list at each change of the model. `watch` dropped an id once the version lacked it, and also the ids in the base.
- **Fix.** Followers, live models and `watch` log every reported retraction, and list those that the base or the next version has. A follower's `.follow` file keeps them across restarts, with the new key `base:ID`, which 3e43869e ignores.
- **Cost.** The follower reads that file at each event. It still applies the later move, which wins after the heal too.
- **Test.** `reports_a_retraction_that_the_node_of_a_later_move_lacks` in the system tests.
