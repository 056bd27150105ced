# A refresh delayed a refusal past 5 s

- **Found by:** reading the code after `slots-flapping` failed `prompt-refusal`.
- **Symptom:** A promotion was refused 5.3 s after its node had lost the quorum, against promise 6.
- **Cause:** The request's refresh had its answers, and waited 1.5 s for silent peers. The write then started its own 4 s. Only uploads passed their age to the coordinator.
- **Fix:** Every write passes the age of its request, so its timeout starts at the last contact with a quorum.
- **Test:** `mergemesh-faults run no-quorum-refresh`.
- **Cost:** After a long preparation, a write has as little as 2 s for its replicas' first answers, like an upload.
