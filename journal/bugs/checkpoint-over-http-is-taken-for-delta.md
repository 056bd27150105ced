# Checkpoint over http is taken for delta

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A checkpoint as the body of a push doubled every weight.
- **Cause.** Only the client compared it with the base.
- **Fix.** The entry node does so before the write, unless the push has `force=true`.
- **Test.** `test_refuses_a_checkpoint_as_the_body_of_a_push`.
- **Costs.** A push reads about 32 more chunks at most. A node that cannot read its base answers `catching_up`.
