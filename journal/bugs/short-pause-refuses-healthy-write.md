# A short pause of a replica refused a write

- **Found by:** An independent model-run test of the limits that the journal and the documents admit.
- **Symptom:** A pause of 1.8 s gave `refused` if it covered the write's age of 3 to 4.5 s.
- **Cause:** At that age a silence of 1.5 s was enough, so that a refusal came within 5 s of the write's start. The promise counts the 5 s from the loss of the quorum.
- **Fix:** The timeout is 4 s of silence at every age.
- **Test:** `a_long_write_survives_a_short_silence_and_a_stall_of_its_node` in `crates/protocol/src/write/coordinator/deadline.rs`, and `testing/cases/bugs/short_pause_refuses_healthy_write.py`.
- **Cost:** A write that loses its quorum in its first 3 s is refused up to 2.5 s later than before.
