# A slow node starved some of over 64 busy slots

**Found by** an independent model-run test of the limits (`slow_node_delays_rollback_of_many_slots`).

**Symptom.** A node with 1 MB/s got 3 MB/s of replacements in 80 slots. Some slots advanced 10 times and others never, so it still served a rolled-back push after 80 s.

**Cause.** Only a team's first active payload keeps its deadline, and every queued transfer counted as active. A deferred one leaves the queue when a scheduling pass visits it, and a pass visits only 64.
So a skipped payload took its team's turn for a whole round, and the selected one was postponed behind it, once for each skipped payload.
The finding's guess, that a replaced payload loses its position, was wrong.

**Fix.** A deferred transfer is not active (`postpone_queued_payloads`). The selected payload then keeps its deadline, and the slots advance in turn.

| Simulated, one seed | A round | Longest wait of a slot | Advances of a slot |
|---|---|---|---|
| Before, 80 s | 20 s | 59 s | 2 to 7 |
| Before, 167 s | 20 s | 145 s | 2 to 14 |
| After, 80 s | 20 s | 36 s | 3 to 5 |
| After, 133 s at 0.4 MB/s | 50 s | 74 s | 2 to 3 |

Not counting the time in the queue as a stall changed nothing, and was left out.

**Test.** `every_slot_of_a_slow_node_advances_within_two_rounds` in `testing/sim/src/lag_tests.rs`.

**Cost.** None is known. A rollback still waits for up to two rounds.
