# Real checkpoints, the base's files and the Python package

Teams have model directories and adapters, not deltas, and they load models with `from_pretrained`. A
contribution id is a hash of the delta, so any conversion that varies by machine turns a retry into a
second contribution. All figures are for distilbert/distilgpt2 (82 million F32 parameters).

## Where the conversion runs

On a node, it would add a subtraction to the write path and make a node parse adapter configs. In Python,
torch's matrix product sums in an order that depends on the BLAS build and the thread count. So it runs in
the Rust client, one element at a time in F64, where a product of two F32 values is exact.

| `push`, release build | Threads | CPU seconds | Peak memory |
|---|---|---|---|
| F32 checkpoint, 328 MB | 1 / 4 / 32 | 2.4 / 3.4 / 2.8 | 13 / 16 / 52 MB |
| LoRA of rank 16 on 24 layers | 1 / 4 / 32 | 0.7 / 0.7 / 1.2 | 13 / 16 / 37 MB |

Each row gave one contribution id, the same as in the debug build. The machine was too busy for wall times.
The delta is written to a temporary file and then uploaded. Streaming it would save that write; it was not
built, because retries, `--resubmit` and the offline merge all reread the delta.

## A BF16 checkpoint of an F32 base

After two Adam steps at 2e-4 the update has norm 2.85, and rounding the base to BF16 has norm 2.08.

| Delta | Norm of its error against the F32 update |
|---|---|
| `checkpoint - base` (chosen) | 2.08 |
| `checkpoint - bf16(base)` | 2.86 |

The first guess was the second row, since it cancels the base's rounding. It does so only for a model that
was trained from the rounded base; for one trained in F32 it adds a second rounding error. The plain
difference has one fault: a frozen tensor becomes pure rounding noise, which takes part in the election of
`ties`. So a tensor that equals the rounded base as a whole is omitted. Deltas are F32 because 98% of these
differences do not fit BF16.

## The wrong flag

A checkpoint that is pushed as a delta doubles the weights, and passes every structural check. A check on
the node would refuse a legitimate payload that equals the base, and could answer only after the upload. A
check against the cached base would make every delta's push download the base. Instead the node serves
2,048 of the base's values, in one request on the connection that the upload then uses.

## Names

Tried on bert-base-uncased, t5-small, resnet-50 and gpt2, each saved by `save_pretrained`, by
`safetensors.torch.save_model`, as a wrapped state dict and as a LoRA adapter. The merged parameters were
within 1e-6 of torch's in all 16 cases. Two surprises in PEFT 0.22:

- It overwrites `fan_in_fan_out` at each layer, so the saved flag describes only the last. A square `Conv1D`
  would be transposed silently. The bias lengths of the neighbouring layers decide first.
- With `bias="all"`, it saves a saved module's bias three times. The first version refused that adapter.

## Config and tokenizer files

Hub clients cache a commit's file list, and the absence of a file, for ever. With one record for each file,
a lagging node would serve a partial list under a valid digest. So one record lists all files, they are set
once, and a node without that record asks its peers before it answers. Putting the files in the recipe would
give the strongest guarantee, but then the same weights would have another digest when uploaded as one file.

Since the files are permanent, the node parses the JSON ones. At first it stored an empty `config.json`.

A Hub client sends `HEAD` and then `GET` to the same URL, so `main` could label a newer body with the older
commit. The node redirects every name to its digest.

## The Python package

| Design | Cost |
|---|---|
| Python HTTP client, with the binary only for conversion | Failover, retries, resuming and verification a second time |
| A PyO3 extension | A second native build, a runtime inside the interpreter, and a binding for each command |
| Run the bundled binary (chosen) | One process for each call, as with `curl`; a wheel of 8.4 MB |

Only the last was built. Medians in ms, with the range, of shuffled runs against 3 local nodes; 15 runs of
10 MB and 5 of 200 MB. The machine had a load average of 140 on 32 cores, so these show only that no design
overhead stands out. A state dict costs one more write of the file.

| Size | `curl` push | `push(path)` | `push(state_dict)` | `curl` pull | `pull` |
|---|---|---|---|---|---|
| 10 MB | 261 (157 to 512) | 253 (131 to 516) | 280 (148 to 506) | 162 (48 to 241) | 99 (68 to 219) |
| 200 MB | 1712 (1414 to 2344) | 1888 (1637 to 2092) | 1929 (1548 to 2540) | 1323 (596 to 1648) | 841 (803 to 1206) |
