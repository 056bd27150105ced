# Inputs that gave a wrong model

Seven kinds of ordinary input exited with status 0 and gave another model than the one that was trained.

## Tied embeddings

I compared each pairing of 4 bases (tied and stored once or twice, untied, untied with equal values) with 12 PEFT
adapters and 2 checkpoints against the trained model's logits. Release `fe223f3` got 13 of the 56 wrong or refused them needlessly.
`merge_and_unload()` is no reference here: for LoRA on one side of a tie it changes both sides, and with
`ensure_weight_tying` its logits also differ from the adapter's. So the reference is the adapter's forward pass.

Untying a pool on demand would change its layout and config for every team, so these inputs are refused. My first rule,
"equal matrices of the base are tied", refused a real sentence-transformers router, whose two encoders start equal. A
tie now needs an embedding and a head in one file.

## Module weights

Storing `2_Dense/model.safetensors` with the config files would serve the base's projection on merged encoder weights.
Several payloads for one contribution would change the records and the merge. Instead the module's tensors join the one
payload under prefixed names, and its file is a view of the model's byte ranges. The cost is that the root file has
tensors that `transformers` reports as unexpected. Removing them would give `model.safetensors` another hash than the model hash.

Only declared subdirectories and known names are stored: a trainer's directory also holds `checkpoint-N`, logs and
possibly secrets, and every reader of the pool gets its files.

## The Hub commit

A plain hash of the digest and the files cannot be resolved by a node that never published that version. The histories
are already indexed by a digest's first 8 bytes, so those start the commit, and a fleet query completes them. The other 12
bytes check the digest and the files. `huggingface_hub` takes 64 hex characters for a commit and returns the snapshot
directory of that name, so a request by digest must get the digest back as its commit.

## Zeros and quantized deltas

The entry node's validation is the only code that every interface passes, and it reads every element anyway. The search
for a value other than zero ends at the first one. Receivers don't check, so stored contributions stay valid.

## Configs

A list of architectural keys would miss each new model's, so every key of `config.json` is architectural unless it is
known not to be. [ties-and-configs.md](ties-and-configs.md) describes the defaults of omitted keys.

## Partial and mixed inputs

**Shards of two saves.** Safetensors files have no step number, so only modification times tell. "A shard is newer than the index"
is true of most downloads, and "only some shards are" of many copies. What a copy lacks is a pause: a trainer writes the index, trains,
and then writes the config and the first shard. The check needs both, and takes the config's time as the save's start. It cannot
recognize a copy of a half-written directory, or a saver that writes its index first.

**A file that changes.** A push that reads its input once cannot notice a change by comparing two passes. Each read now compares the
file's size and modification time with those at its opening.

**Modules that an adapter lacks.** Refusing every selected module without factors would refuse ordinary adapters: a base's pooler,
vision tower or extra prediction layer is often not loaded. A config entry without any module is refused, and so is a gap in an adapted list of layers.
The rest is reported, like the tensors that a checkpoint lacks.

**Weights beside an adapter.** Merging them would need a pickle reader. They are refused by name, and a pickle without tensors, which
some trainers always write, does not count.
