"""After `merge_adapter()` and `unmerge_adapter()`, an adapter with only LoRA factors is refused.

Promise: guides/train-from-a-merge.md ("An adapter with only LoRA factors needs no parent"); python.md (a `PeftModel` is
refused if a layer is merged; the error says "call unmerge_adapter()").
Trigger: the job merges and unmerges its adapter, as a fast evaluation or a weight synchronization with a rollout
server does. That leaves a rounding error of about 1e-9 in the frozen F32 weights. (a) A job on the pool's base then
pushes the `PeftModel`. (b) A job on a pulled version does so after each step, and has a `PushCallback`.
Expected: both pushes succeed.
With the bug: (a) gets "frozen tensors ... differ from every available model". In (b) the rounding errors count as
trained tensors, so no checkpoint is pushed, and `train()` raises the error at the end of the run.
`--control` omits the merges.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import peft
        import transformers
        from mergemesh.trainer import PushCallback

        class MergeCallback(transformers.TrainerCallback):
            def on_step_end(self, args, state, control, model, **_):
                if not is_control:
                    model.merge_adapter()
                    model.unmerge_adapter()

        def train_adapter(path, callbacks):
            model = peft.get_peft_model(load_model(path), peft.LoraConfig(r=4, target_modules=["q_proj"]))
            return run_trainer(model, f"{path}-output", [MergeCallback(), *callbacks], 2, 1)

        admin.create_pool("chat", "original", strategy="task_arithmetic")
        run_trainer(load_model("original"), "first", [], 2, 0)
        admin.push("chat", "first/checkpoint-2", checkpoint=True, wait="fleet")
        admin.pull("chat", "parent/")
        client, violations = create_team_client(cluster, "team-a"), []
        for name, push_adapter in {
            "PeftModel": lambda: client.push("chat", train_adapter("original", []), slot="on-base"),
            "PushCallback": lambda: train_adapter("parent", [PushCallback("chat", "on-merge", client=client)]),
        }.items():
            try:
                push_adapter()
            except mergemesh.InvalidInputError as error:
                violations.append(f"{name}: {error}")
        return violations


run_script(run_test)
