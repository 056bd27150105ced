# Evaluated rwkv checkpoint is accepted

- **Found by** the developers, by reading.
- **Symptom.** An RWKV directory or state dict from after an evaluation was merged with rescaled matrices.
- **Cause.** The files have no record of the rescaling.
- **Fix.** The conversion refuses such a matrix if it is close to the base's divided by a power of two.
- **Test.** `test_refuses_the_checkpoint_of_an_evaluated_rwkv_model`.
- **Cost.** A sample of two matrices in each block.
