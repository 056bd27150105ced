# A slot showed the predecessor of a retracted winner

**Found by** the simulation, as `SlotOrder` in seed 52009110 of `1060378`.

**How it showed.** A node had a slot's write and a resubmission of its payload, but neither the add nor the retraction of the winner. It served the predecessor.

**Cause.** A contribution id does not reveal its payload, so the node took the winner for one whose add was late.

**Fix.** A resubmission records the ids of the 8 revisions before it as retracted. An earlier one still waits for its own records.

**Cost.** Up to 8 ids for each resubmission.

**Test.** `a_resubmission_shows_that_a_winner_without_any_record_is_retracted`.
