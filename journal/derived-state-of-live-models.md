# Derived state of live models

`follow_model` verified and wrote the state dict, but a model also computes with values that it derives from it. A search of the methods of transformers 5.27
for assignments to `self` found three that depend on weights: RWKV's rescaling, LeViT's attention biases and Mimi's codebooks. Most others are tables of positions.

| Option | Result |
|---|---|
| A list of architectures | It misses remote code and every later release |
| Refuse a model with tensors outside its state dict | It refuses every rotary or sinusoidal table |
| Trace which tensors derive from weights | Every request would run under a dispatch mode |
| Only repeat `train()` and `eval()` | It clears LeViT's cache, but not Mimi's |
| Also restore each module that has stored a tensor since the start | Chosen. All its attributes go back, since the conformers keep a length beside their table |

A request before `follow_model` puts its cache into the snapshot. For a transformers model, a second instance on the meta device shows which attributes start as `None`
or empty, and those are unset first. Another module has no known constructor arguments, and its cache looks like a constant. That case is an expected failure.

RWKV changes the stored tensors themselves, at any request, and F16 rounds in the division. So the follower patches exact copies, and divides after each write.
Any other module that changes a tensor and a boolean attribute stops the updates. The first version of that check refused RWKV, whose first layers divide by 1.

48 more tiny, randomly initialized architectures for text, images and audio each got two updates from real nodes, after a request before `follow_model`.
None was refused, and every output equalled that of a fresh load. Six more did not run with the reduced configs.
