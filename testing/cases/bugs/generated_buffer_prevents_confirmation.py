"""`PushCallback` confirms no start of a model whose loader adds a constant buffer that the pool lacks.

Promise: python.md (weights that equal the parent's are accepted with any `parent=`, and the base's without one).
Trigger: the base was saved as `BartModel`, and is loaded with `AutoModelForSeq2SeqLM`, which adds the zero buffer
`final_logits_bias`. `push` accepts such checkpoints. One process trains (a) a Hub load with a channel as parent, and
(b) the base without a parent, after another team's retraction.
Expected: both runs are pushed, as with 3e43869e.
With the bug: (a) is refused at its start, and (b) after its whole training.
`--control` saves the base with that buffer.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import torch
        import transformers
        from mergemesh.trainer import PushCallback

        sizes = {"layers": 1, "attention_heads": 2, "ffn_dim": 128}
        sizes = {f"{stack}_{name}": size for stack in ("encoder", "decoder") for name, size in sizes.items()}
        model_class = transformers.BartForConditionalGeneration if is_control else transformers.BartModel
        model_class(transformers.BartConfig(vocab_size=512, d_model=64, **sizes)).save_pretrained("bart")
        admin.create_pool("chat", "bart", strategy="task_arithmetic")
        name = "model.shared.weight" if is_control else "shared.weight"
        pushes = [admin.push("chat", {name: torch.randn(512, 64) * 0.01}, wait="fleet") for _ in range(2)]
        admin.retract("chat", pushes[0].contribution_id, wait="fleet")
        admin.promote("chat", "prod")
        client, violations = create_team_client(cluster, "team-a"), []
        for slot, source, parent in ("channel", "mergemesh/chat", "prod"), ("original", "bart", None):
            model = transformers.AutoModelForSeq2SeqLM.from_pretrained(source)
            try:
                run_trainer(model, f"run-{slot}", [PushCallback("chat", slot, client=client, parent=parent)], 2, 1)
            except mergemesh.InvalidInputError as error:
                violations.append(f"the run from {source} is refused: {error.message[:120]}")
        return violations


run_script(run_test)
