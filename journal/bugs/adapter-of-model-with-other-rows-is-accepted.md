# An adapter of a model with a few other rows was accepted

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A team set the embeddings of some tokens, saved the model and trained an adapter on it. The pool merged the adapter without those rows.
- **Cause.** The model in `base_model_name_or_path` was compared with the base in 128 values of each tensor.
- **Fix.** A model that passes the sample is compared in every element, except in the tensors and token rows that the adapter may replace. `push` first hashes it, so a model with the base's bytes needs no download.
- **Cost.** Each push of an adapter reads its named model, unless that is a pulled version. For a model in another dtype or with other names, the client downloads the base once.
  With a base of 640 MiB in the page cache and 32 cores, a push took 0.07 s as before, and 0.44 s if the named model was in BF16.
  An independent model-run test pushed LoRA for a base of 638 MB, with debug builds on a loaded machine and 1 or 2 runs each. If the named model was the base, a push took 0.47 to 0.67 s instead of 0.36 to 0.45 s, and 0.31 s of CPU instead of 0.05 s.
  For an F16 copy, it took 2.1 to 2.8 s instead of 0.55 s. For BF16 through F16, each push took 3.7 to 3.9 s instead of 0.37 to 0.49 s, and 9 to 10 s of CPU.
- **Test.** `test_push_refuses_other_rows_unless_the_adapter_replaces_them` and `test_merge_refuses_an_adapter_of_a_model_with_other_rows`.
- **Saved heads and tokens.** An independent model-run test of that fix found that a saved head, or any trainable token, exempted every tensor outside the layers. Now a saved matrix exempts only itself and its copies in the base,
  and `trainable_token_indices` only the listed rows. A differing tensor is read once more. The tests are the first one above and `test_push_accepts_other_rows_that_an_adapter_replaces_in_tied_matrices`.
- **Limit.** A resized matrix has only the sample. If the base has no tensor with the name of the saved embedding or head, as after a loader's renaming, that counts as tied to each tensor outside the layers.

An independent model-run test of `975803df` showed the limit for a renamed head on GPT-NeoX: with `lm_head` in `modules_to_save`, the served model lacks a changed embedding row, as with 3e43869e.
`saved_renamed_head_hides_other_embedding_rows` is its expected failure.
