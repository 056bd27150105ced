# Sharded `PeftModel` hangs push

- **Found by** an independent model-run test of the clients.
- **Symptom.** Rank 0 pushed an FSDP2 `PeftModel`, and all ranks hung.
- **Cause.** `save_pretrained` gathers tensors, and ran before the check for sharded ones.
- **Fix.** The check comes first. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_refuses_a_sharded_peft_model_before_any_collective_operation` in `python/tests/test_training.py`.
- **Cost.** A program that pushed such a model from every rank must now save it and push the directory.
