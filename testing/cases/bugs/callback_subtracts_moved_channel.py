"""`PushCallback(parent=CHANNEL)` subtracts the version that the channel has at each push, not the one that was trained
from.

Promises: `--parent` subtracts the version that the training started from; `latest` is refused because it may move.
Trigger: a run trains from the channel `production`. During the training, another team's delta is pushed and
promoted. The control pushes it without the promotion. Needs the project's Python package on the path.
Expected: the contribution is the checkpoint minus the version at the start of the training, or a failure.
With the bug: `failures` is empty. The contribution contains the negative of the other team's delta, so that
acknowledged, live delta disappears from the merged model.
"""

from client_support import *

NORM_NAME = "model.norm.weight"


def run_test(is_control):
    import mergemesh
    import torch
    from mergemesh.trainer import PushCallback
    from safetensors.torch import load_file
    from transformers import LlamaConfig, LlamaForCausalLM, Trainer, TrainerCallback, TrainingArguments

    with Cluster(3) as cluster:
        start_cluster(cluster)
        os.environ.update(create_environment(cluster, [0]), HF_HUB_OFFLINE="1")
        admin = mergemesh.Client()
        client, other_client = (
            mergemesh.Client(token=cluster.create_token(team, "write")) for team in ("math", "vision")
        )
        torch.manual_seed(0)
        config = LlamaConfig(
            vocab_size=128, hidden_size=32, intermediate_size=64, num_hidden_layers=2, num_attention_heads=2
        )
        LlamaForCausalLM(config).save_pretrained(cluster.directory / "base")
        admin.create_pool("chat", cluster.directory / "base", strategy="task_arithmetic")
        other_client.push("chat", {"lm_head.weight": torch.randn(128, 32) * 0.001}, wait="fleet")
        start_digest = admin.promote("chat", "production").set_digest
        client.pull("chat", cluster.directory / "start", version="production")
        model = LlamaForCausalLM.from_pretrained(cluster.directory / "start")
        model.get_parameter(NORM_NAME).requires_grad = False

        class OtherTeamCallback(TrainerCallback):
            def on_step_end(self, args, state, control, **kwargs):
                if state.global_step == 1:
                    other_client.push("chat", {NORM_NAME: torch.full((32,), 0.03125)}, wait="fleet")
                    if not is_control:
                        admin.promote("chat", "production")

        arguments = TrainingArguments(
            cluster.directory / "run",
            max_steps=4,
            save_steps=2,
            per_device_train_batch_size=4,
            learning_rate=1e-3,
            use_cpu=True,
            report_to=[],
            disable_tqdm=True,
        )
        callback = PushCallback("chat", "round-2", client=client, parent="production")
        dataset = [{"input_ids": row, "labels": row} for row in torch.randint(0, 128, (16, 8))]
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback, OtherTeamCallback()]).train()
        print("pushed steps:", list(callback.results), "failures:", callback.failures)
        if 4 not in callback.results:
            assert not is_control
            return []
        last_id = callback.results[4].contribution_id
        parent = next(entry.parent for entry in client.list_contributions("chat") if entry.contribution_id == last_id)
        merged = load_file(client.pull("chat", cluster.directory / "merged.safetensors", includes=last_id).path)
        value = merged[NORM_NAME][0].item()
        print(
            f"trained from {start_digest[:12]}, recorded parent {parent[:12]}; {NORM_NAME} is {value}, expected 1.03125"
        )
        return [] if value == 1.03125 else ["the pushed checkpoint cancels the other team's live delta"]


run_script(run_test)
