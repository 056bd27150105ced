# Shared embedding copies are not updated

- **Found by** an independent model-run test of inputs.
- **Symptom.** A T5 base with three copies of its embedding gave a wrong model or a refusal.
- **Cause.** One flag decided for the head and for the copies.
- **Fix.** Declared copies follow the tensor that they equal in the base.
- **Test.** `test_updates_every_copy_of_a_shared_embedding`.
- **Design and costs.** See [ties-and-configs.md](../ties-and-configs.md).
