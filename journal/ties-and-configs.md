# Tied tensors and configs

Six bugs came from guessing ties by names and one flag, and three from comparing raw config values. Both groups now use a table that
`scripts/export_model_types.py` exports from `transformers` 5.27 and diffusers 0.44. It adds 0.7 MB to the binary.

## Ties

An omitted tensor gets another's update only if the trained model shared the two. `conversion/sharing.rs` answers that for a pair: shared,
separate, or undecided, which is refused. An equal tensor in the base comes first, so a copy of an embedding never follows a different head.

`tie_word_embeddings` in an input is evidence only if loading the base would not have given the same flag. That excludes the T5 family,
for which release 5 always saves true, and a base that has the flag beside a separate head.

| Option | Why not |
|---|---|
| More names of embeddings | CTRL's is `w`, and CLIP's `token_embedding` is never tied |
| Obey release 5 for T5 | An adapter does not record the release, and release 4 loads another model |
| Refuse every omitted copy | `named_parameters()` and `save_pretrained` omit them in ordinary inputs |

Cost: `trainable_token_indices` on flan-t5 is refused, and so is a partial state dict of an unknown model type that omits a copy of a trained tensor.

## Configs

Both files get their type's aliases, defaults and rewrites before they are compared. The exporter finds those by changing one key at a time and
loading the config. A key that another one changes has no default, and is only reported if one side lacks it.

I changed up to five keys of each model type, loaded and saved the config, and merged with it. Of 5,104 configs that were saved again, 37 were refused, and
`1060378` refused 35 of those too. Most state a value that their class ignores. Of 2,200 changes to a key that the base omits, 50 were accepted. Most of
those are sizes, which the tensors' shapes check. These figures precede corrections for Voxtral, Mistral 4, Moshi, BLIP and renamed model types.

Refusing every key that only one side has would refuse nearly every checkpoint. Calling `transformers` would need Python in the command line.
