# `PushCallback` refused a LoRA on the embedding or the head of a pulled base

- **Found by** an independent model-run test of the clients.
- **Symptom.** The training ran to its end, and every push asked for a parent.
- **Cause.** A run that trains only factors declared no parent, but PEFT saves those layers' frozen weights with them.
- **Fix.** Such a run is compared with the base at its start, like one with other trained tensors.
- **Cost.** It downloads the base unless `base=` has it.
- **Test.** `test_an_adapted_embedding_of_the_pulled_base_needs_no_parent` in `python/tests/test_training_restarts.py`.
