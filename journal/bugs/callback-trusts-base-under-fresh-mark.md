# `PushCallback(parent="base")` accepted an earlier round's weights under a fresh mark

- **Found by** an independent model-run test of the clients.
- **Symptom.** A job loaded the next round's model, and then `load_state_dict` restored the previous base or its own earlier checkpoint. Its push cancelled the other teams' folded deltas.
- **Cause.** The mark confirmed `base`, and the callback gave `push` that base's digest, which skips the sample of the earlier rounds.
- **Fix.** If the weights at the start equal neither the base nor the files that the model has loaded, the run records that, and each of its pushes compares a sample with the earlier rounds. Only evidence of such a round refuses it.
  The other checks of a push without a parent stay off, since `base` is their documented override.
- **Cost.** Such a run reads its loaded files once more. If it undoes much of the folded version, it needs the base's digest, which the error prints and a resumed run accepts.
- **Test.** `python/tests/test_replaced_weights.py`.
- **Reloaded weights.** An independent model-run test of that fix loaded an earlier checkpoint with `from_pretrained(checkpoint, config=pulled_config)`, and also a checkpoint of the refused run. Both were accepted, since the weights equalled the loaded files.
  Those files now count only if their own config has the mark, and if their `trainer_state.json` has no run with replaced weights. Such a run only gets the same sample. The test is `test_the_callback_refuses_an_earlier_round_in_the_loaded_files`.
- **Limit.** `base` is still trusted if [the sample misses the round](../../docs/reference/parents.md#detection), if the previous round is purged, and under ZeRO-3.
  So it is for replaced weights that `save_pretrained` wrote with the mark, which look like a fine-tune of this round. That case of the test is expected to fail.
