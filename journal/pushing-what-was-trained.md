# Pushing what was trained

## A model with an adapter

`Client.push` and `PushCallback` share one rule: the input is the active adapter, the model's config, and every other tensor that is not provably
as it was loaded. The proof is an equal tensor in the files of `from_pretrained`, found by value because loaders rename tensors. Without a proof the tensor is
included, and the conversion subtracts the base from it, so a doubt costs only time. Frozen tensors that are quantized, offloaded or sharded cannot
be compared, and count as unchanged.

| Rejected | Reason |
|---|---|
| Select by `requires_grad` | A trained parameter can be frozen again, and PiSSA changes frozen weights |
| Select by a tensor's version counter | A write through `.data` does not raise it |
| Always save the whole model | Each push of an adapter would write the model to `TMPDIR`, and download the base |
| Push the live model from the callback | Only the Trainer's save gathers a sharded adapter |
