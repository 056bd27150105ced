# Pushing what was trained

## A model with an adapter

`Client.push` and `PushCallback` share one rule: the input is the active adapter, the model's config, and the other trained tensors.
A trainable tensor is included unless the files of `from_pretrained` have an equal one. A frozen tensor is included only if those files have its name and shape
with other values, and cannot be another version than the loaded one. A doubt excludes it: the conversion subtracts the base, so an unchanged tensor of a merge
would repeat other teams' contributions. Frozen tensors that are quantized, offloaded or sharded cannot
be compared, and count as unchanged.

| Rejected | Reason |
|---|---|
| Include every tensor without an equal one in the files | Plain LoRA on a merge pushed that merge again, or was refused |
| Select by `requires_grad` | A trained parameter can be frozen again, and PiSSA changes frozen weights |
| Select by a tensor's version counter | A write through `.data` does not raise it |
| Always save the whole model | Each push of an adapter would write the model to `TMPDIR`, and download the base |
| Push the live model from the callback | Only the Trainer's save gathers a sharded adapter |

## The parent

[No statistic of the weights](lineage.md) tells a continuation of an F32 average from a longer run on the same data. So `pull` adds the set digest to a `transformers`
config, the one file that `save_pretrained` carries into every checkpoint. A mark that the pool's base has too is ignored, since that base is another pool's version.

A pulled `config.json` is then not the pool's file, and changes with every version. A follower switches two files instead of renaming one, so on a file system
without links its weights are briefly absent.

| Rejected | Reason |
|---|---|
| Rely on the metadata of the weights | `save_pretrained` drops it |
| Compare modification times | A directory can be pulled again during the training, or for the first time after it |
| Take a config without the mark as proof of a run from the base | Hub clients and earlier releases write none |

The Hub protocol serves the pool's config unchanged, and a state dict has none. Those inputs have only the statistic, with its misses and its false refusals.
