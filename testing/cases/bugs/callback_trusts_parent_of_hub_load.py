"""For a model that was loaded through the Hub protocol, PushCallback subtracts parent= without comparing the weights.

Promise: docs/reference/python.md: "If the model was loaded from another version than parent= has at the start of train(), the
run takes the one whose weights the model has. If it has neither, train() refuses, even with force=True." A retracted
contribution never reappears. Needs the mergemesh package on PYTHONPATH.
Trigger: a job loads from_pretrained("mergemesh/pool", revision="production"). Before train(), team-b's contribution
is retracted, the channel moves, and merged/ is pulled again, as by a follower. The job has parent="merged".
With --forced, it has parent="production" and force=True.
With --main, the channel is at the version without team-b, and the job loads main with parent="production"; the
retraction follows the load.
Expected: only the training is pushed, or train() refuses.
With the bug: every push succeeds, and the pool serves team-b's retracted delta again at full weight.
Control: the same steps, but the job loads the output of a pull of the same version.
"""

from model_conversion import *

IS_FORCED, LOADS_MAIN = "--forced" in sys.argv, "--main" in sys.argv


def check_promise(fleet):
    del os.environ["HF_HUB_OFFLINE"]
    os.environ.update(
        HF_ENDPOINT=f"http://127.0.2.1:{HTTP_PORT}",
        HF_TOKEN=fleet.get_token("team-c"),
        HF_HOME=str(fleet.directory / "hub"),
        HF_HUB_CACHE=str(fleet.directory / "hub/cache"),
    )
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed).save_pretrained(team)
        pushed = fleet.run_setup("push", "pool", team, "--checkpoint", "--wait", "fleet", team=team)
        if team == ("team-a" if LOADS_MAIN else "team-b"):
            fleet.run_setup("promote", "pool", "production")
    fleet.pull_model("merged")
    if IS_CONTROL:
        model = load_causal_model("merged")
    else:
        model = load_causal_model("mergemesh/pool", revision="main" if LOADS_MAIN else "production")
    start = flatten_weights(model)
    fleet.run_setup("retract", "pool", pushed["contribution_id"], "--wait", "fleet", team="team-b")
    if not LOADS_MAIN:
        fleet.run_setup("promote", "pool", "production")
    before = flatten_weights(load_causal_model(fleet.pull_model("merged")))

    parent = "production" if IS_FORCED or LOADS_MAIN else "merged"
    callback = PushCallback("pool", "run", client=fleet.create_client("team-c"), parent=parent, force=IS_FORCED)
    arguments = TrainingArguments("run", max_steps=2, learning_rate=1e-3, use_cpu=True, report_to=[], disable_tqdm=True)
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    try:
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train()
    except Exception as error:
        if type(error).__name__ not in ("InvalidInputError", "VersionGoneError"):
            raise
        print("refused:", error)
        return True
    fleet.pull_model("served", "--includes", callback.results[2].contribution_id)
    base, team_b, after = (flatten_weights(load_causal_model(path)) for path in ("base", "team-b", "served"))
    retracted, surplus = team_b - base, after - before - (flatten_weights(model) - start)
    coefficient = (surplus @ retracted / retracted.square().sum()).item()
    print(f"coefficient of the retracted delta in the served model: {coefficient:.3f}")
    return abs(coefficient) < 0.1


run_script(check_promise)
