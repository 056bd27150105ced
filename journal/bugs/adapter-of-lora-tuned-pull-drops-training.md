# Adapter of lora tuned pull drops training

- **Found by** an independent model-run test of the fixes.
- **Symptom.** An adapter of a model with a merged LoRA was accepted, and the served model lacked that LoRA.
- **Cause.** A refusal needed a majority of the sampled tensors to differ.
- **Fix.** `push` refuses if one differs, and samples every matrix of a version that it compares with. [A later fix](adapter-of-unmarked-lora-merge-drops-training.md) extends that to the base, `merge` and unmarked models.
- **Test.** The script, and `test_refuses_an_adapter_of_a_merged_lora` in `python/tests/test_parents.py`.
- **Cost.** More adapters of resaved or sharded versions take a download, or need `--force` if nothing names an available version.
