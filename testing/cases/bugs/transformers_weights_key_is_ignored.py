"""An input gives the model that its library loads, and a pulled directory loads.

Trigger: config.json has "transformers_weights", which names the file that from_pretrained reads. `push`: the key
names ema.safetensors, and model.safetensors beside it has other weights. `base`: a base has only
weights.safetensors, which the key names.
Expected: the served model is the one that from_pretrained loads from the input, or a refusal.
With the bug: `push` exits with 0 and merges model.safetensors. `pool create` exits with 0, but every pulled
directory raises FileNotFoundError, since the stored config names a file that `pull` does not write. A pool's config
cannot be changed.
Control: the directories have no such key, and the weights are in model.safetensors.
"""

from model_conversion import *


def rename_weights(directory, file_name):
    if IS_CONTROL:
        return
    os.rename(f"{directory}/model.safetensors", f"{directory}/{file_name}")
    with open(f"{directory}/config.json") as file:
        config = json.load(file)
    with open(f"{directory}/config.json", "w") as file:
        json.dump(config | {"transformers_weights": file_name}, file)


def check_push(fleet):
    batch = create_batch(2)
    fleet.create_pool("base")
    train_model(load_causal_model("base"), batch).save_pretrained("checkpoint")
    rename_weights("checkpoint", "ema.safetensors")
    if not IS_CONTROL:
        train_model(load_causal_model("base"), create_batch(3)).save_pretrained("other")
        os.rename("other/model.safetensors", "checkpoint/model.safetensors")
    fleet.push_input("checkpoint", "--checkpoint")
    return compare_models(*map(load_causal_model, ["base", "checkpoint", fleet.pull_model("merged")]), batch)


def check_base(fleet):
    create_llama().save_pretrained("renamed")
    rename_weights("renamed", "weights.safetensors")
    load_causal_model("renamed")
    fleet.run_command("pool", "create", "renamed", "--base", "renamed", "--strategy", "average")
    try:
        load_causal_model(fleet.pull_model("pulled", pool="renamed"))
    except OSError as error:
        print("the pulled directory does not load:", error)
        return False
    return True


def check_promise(fleet):
    create_llama().save_pretrained("base")
    results = []
    for check_case in (check_push, check_base):
        try:
            results.append(check_case(fleet))
        except Refusal as refusal:
            print("refused:", refusal)
            results.append(not IS_CONTROL)
    return all(results)


run_script(check_promise)
