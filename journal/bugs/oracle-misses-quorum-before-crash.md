# The oracle missed a quorum between a heal and a crash

- **Found by** the simulation: seed 159000213, at `b57ff09`.
- **Symptom.** `PromptRefusal` failed for a refusal after 5.7 s, which came 4.0 s after the loss of a quorum that had lasted 0.2 s.
- **Cause.** The oracle sampled the quorum before the heal and after the crash, and never between them.
- **Fix.** It also samples after each step of a fault.
- **Test.** `a_quorum_between_a_heal_and_a_crash_restarts_the_refusal_timeout` replays the seed, so a change of the protocol may weaken it.
