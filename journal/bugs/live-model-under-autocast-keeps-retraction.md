# Live model under autocast keeps retraction

- **Found by** an independent model-run test of the clients.
- **Symptom.** Inside one `torch.autocast`, a block reported the digest after a retraction, and had the outputs from before it.
- **Cause.** Autocast keeps each parameter's cast until its outermost context ends.
- **Fix.** A thread clears that cache in its first block after a switch.
- **Test.** `test_discards_the_casts_of_autocast_in_each_thread`.
- **Cost.** One more cast of each parameter for each thread and update.
