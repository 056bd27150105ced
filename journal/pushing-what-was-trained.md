# Pushing what was trained

## A model with an adapter

`Client.push` and `PushCallback` share one rule: the input is the active adapter, the model's config, and the other trained tensors.
A tensor is included if it differs from the model that was loaded. A difference from any other model is other teams' contributions, so each candidate
is either known to be the loaded model, or counts only if all frozen tensors equal it.

| Candidate, in order | Known to be the loaded model if |
|---|---|
| The files of `from_pretrained`, other cached revisions, the `parent=` directory | Their digest is the config's mark or the given digest, or they are no pool's version |
| The marked version, or the version that `parent=` names; downloaded | Always |
| The pool's base; downloaded | The pool has never had a contribution |
| The served version; downloaded | Never. It counts only for an input that has nothing but LoRA factors |

`load_state_dict` can replace the weights of any loaded files. So a frozen parameter that differs from them counts as trained only if those files are the version that `parent=` names,
or if the pool has never had a contribution. Buffers are exempt, since a forward pass changes them.

If no candidate decides, the push is refused. `PushCallback` compares when the training begins, and keeps a checksum of each tensor, since a
later pull may replace the files. Frozen tensors that are quantized, offloaded or sharded, or that the loader generates, cannot be compared, and count as unchanged.

| Rejected | Reason |
|---|---|
| Include every tensor without an equal one in the files | Plain LoRA on a merge pushed that merge again, or was refused |
| Take only a difference in a frozen matrix for a merge | A merge can change just biases or norms |
| Compare with every version in the log | Each is the download of a whole model |
| Omit frozen tensors in doubt | It dropped training without a warning |
| Take any difference from the base for training | Plain LoRA on a merge needs no parent, and would push that merge again |
| Keep the loaded files open during a run | On NFS, a pull on another host invalidates the mapping, which kills the process |
| Select by `requires_grad` | A trained parameter can be frozen again, and PiSSA changes frozen weights |
| Select by a tensor's version counter | A write through `.data` does not raise it |
| Always save the whole model | Each push of an adapter would write the model to `TMPDIR`, and download the base |
| Push the live model from the callback | Only the Trainer's save gathers a sharded adapter |

## The parent

[No statistic of the weights](lineage.md) tells a continuation of an F32 average from a longer run on the same data. So `pull` adds the set digest to the
config of `transformers` or diffusers, and to its `text_config`. That is the one file that `save_pretrained` carries into every checkpoint. A mark that the pool's base has too is ignored, since that base is another pool's version.

A pulled `config.json` is then not the pool's file, and changes with every version. A follower switches two files instead of renaming one, so on a file system
without links its weights are briefly absent.

| Rejected | Reason |
|---|---|
| Rely on the metadata of the weights | `save_pretrained` drops it |
| Compare modification times | A directory can be pulled again during the training, or for the first time after it |
| Take a config without the mark as proof of a run from the base | Hub clients and earlier releases write none |

The Hub protocol serves the pool's config unchanged, and a state dict has none. Those inputs have only the statistic, with its misses and its false refusals.
