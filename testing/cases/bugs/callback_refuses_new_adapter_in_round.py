"""In a later round, `PushCallback` refuses a new LoRA run that has started from that round's base.

Promise: python.md (LoRA factors need no parent unless they are already trained); guides/train-in-rounds.md ("or pin it").
Trigger: the job loads the round's pinned start through the Hub protocol, and has never loaded `main`.
Expected: the run is pushed.
With the bug: it trains to its end, and no checkpoint is pushed.
`--control` loads `main`.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import peft
        from mergemesh.trainer import PushCallback

        admin.create_pool("round-1", "original", strategy="average")
        run_trainer(load_model("original"), "first", [], 2, 0)
        admin.push("round-1", "first/checkpoint-2", checkpoint=True, wait="fleet")
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        admin.pin("round-2", "start")
        callback = PushCallback("round-2", "run", client=create_team_client(cluster, "team-a"))
        model = load_model("mergemesh/round-2", revision="main" if is_control else "start")
        model = peft.get_peft_model(model, peft.LoraConfig(r=4, target_modules=["q_proj"]))
        try:
            run_trainer(model, "second", [callback], 2, 1)
        except mergemesh.InvalidInputError as error:
            return [str(error)]
        return []


run_script(run_test)
