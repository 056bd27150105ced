# Inputs in the form that transformers loads

`transformers` 5 renames, stacks, fuses, splits and transposes tensors when it loads a model. An adapter or a state dict has
that form, and a base has its files'. `scripts/sweep_architectures.py` builds 184 of the 190 causal classes of 5.27 at a small
size, and compares the loaded merge with the trained model.

| Input | `e6447fa`: correct, refused, wrong | Now |
|---|---|---|
| LoRA on all linear layers | 139, 45, 0 | 183, 1, 0 |
| The same, on a base without a config | 139, 45, 0 | 183, 1, 0 |
| DoRA | 0, 160, 0 | 159, 1, 0 |
| `target_parameters` on experts | 0, 58, 0 | 58, 0, 0 |
| A state dict | 125, 59, 0 | 184, 0, 0 |
| A saved checkpoint | 184, 0, 0 | 184, 0, 0 |
| A saved checkpoint, on a base from a state dict | 106, 60, 18 | 184, 0, 0 |

Every input that `e6447fa` converted correctly keeps its contribution id. The one refusal is Zamba, whose adapter has other
factors for each use of a shared weight, so no merged model equals it.

## Options

| Option | Why not, or why |
|---|---|
| Match by suffix and shape alone | Names and shapes cannot say that `w1` precedes `w3`, or that rows are interleaved. A wrong guess has exit status 0 |
| Let Python call `transformers` to undo the conversion | The command line has no Python, and an adapter's factors have no reverse conversion |
| Export each class's rules with their scopes, by building it | A LLaVA's submodels depend on its config, and a base without a config gets nothing |
| Export the rules without scopes, and apply them to both sides | Chosen |

The rules are data that a script exports. Every operation moves runs of elements, except a transposition, which is a flag. So a
conversion is an intersection of intervals, computed from headers, and tensors are still read block by block. The base and the
input are each tried in both forms, and the fewest failures win. A rule of a submodel then also fires outside that submodel,
which is mostly harmless: the stored names remain a fallback.

Without a known `model_type`, every distinct rule list is tried. For 18,867 tensors that took 10 to 16 CPU seconds and 1.5 GB,
and 5 to 7 s and 0.6 GB once lists with the same effect on the unmatched names were tried once. With a config it takes under 1 s.
These are single runs of a whole offline merge in a development build.

## What failed

- I first exported the rules that remove `text_model.` or `vision_model.`. A text tower then matched a vision tower. The
  matching now ignores such containers itself, and never takes one for another.
- For shared tensors I listed names, and each wider sweep found more. The rule now uses values: a saved checkpoint that lacks only
  tensors with an equal copy in the base has dropped shared ones. It is limited to a third of the tensors, since a frozen clone of
  an encoder looks the same.
- A square stack of experts fits its factors in both orientations, and PEFT's convention changed in 0.19.0 and again in 0.19.1.
  A non-square stack in the same module decides, and otherwise `peft_version` with the model type. The tests of that pass with
  PEFT 0.18.1, 0.19.0, 0.19.1 and 0.22.

## Limits

Among the 85 multimodal and 553 base classes that the sweep builds, Mistral Large 4, Mask2Former, OneFormer and TIPSv2 are refused,
because their submodels' rules need a scope. DoRA and a base with stacked experts upload as dense deltas, since the codec has one
pair of factors for each tensor.

## The Hub's checksums

`hf cache verify` and `snapshot_download` request the same listing, so a node cannot hash only for the first. Storing SHA-256 with
each version would put it on the path to publication, on every node. A node therefore hashes a file when it is first listed.
