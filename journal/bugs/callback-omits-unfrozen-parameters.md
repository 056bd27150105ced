# Callback omits unfrozen parameters

- **Found by** an independent model-run test of inputs.
- **Symptom.** A LoRA run that also trained the norms pushed only the factors.
- **Cause.** PEFT's checkpoint omits such parameters, and the callback pushed only its files.
- **Fix.** At each save the callback adds the changed tensors of the model to its copy of the adapter. If such a tensor is sharded, the push is refused. See [the design](../pushing-what-was-trained.md).
- **Test.** `test_the_callback_pushes_unfrozen_parameters_and_leaves_the_checkpoint_alone` in `python/tests/test_training.py`.
- **Cost.** Each save of an unsharded, unquantized model with an adapter compares all its weights with their files, while the training waits.
