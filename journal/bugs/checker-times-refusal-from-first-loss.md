# The checker timed a refusal from a loss of the quorum that had ended

- **Found by:** the fault scenario `slots-flapping`, which failed `prompt-refusal` in 7 of 28 heavy runs.
- **Symptom:** An activation was reported as refused after 14.5 s. Its node had had a quorum for most of that time, and had lost it 4 s before the refusal.
- **Cause:** The check counted from the first loss of the quorum, also if the quorum returned before a refusal was due, or only its members changed.
  By promise 6, the write then goes on, and the 5 s count from the next loss.
- **Fix:** It counts from a later loss only if the quorum returned within 5 s of each earlier one. All 7 histories then pass `prompt-refusal`.
- **Test:** `times_a_refusal_from_a_later_loss_only_if_the_quorum_returned_in_time`.
