"""If `pull` has written several versions to its parent's directory, an adapter with saved modules needs the digest
(docs/reference/parents.md), and a retracted contribution never reappears (B8).

Trigger: merged/ has the team's own config, so it is updated with `pull --output merged/model.safetensors`, as pull's refusal
advises. team-a trains an adapter on it, team-b retracts, and merged/ is updated again. team-a pushes with --parent merged.
With --hub, snapshot_download(local_dir="merged") updates it instead. With --no-parent, the push has no --parent.
The control pulls the whole directory. Expected: a refusal. With the bug: team-b's retracted update is served again.
"""

import shutil
import subprocess

from model_conversion import *


def update_directory(fleet):
    if IS_CONTROL:
        fleet.pull_model("merged")
    elif "--hub" in sys.argv:
        variables = {"HF_ENDPOINT": f"http://127.0.2.1:{HTTP_PORT}", "HF_TOKEN": fleet.get_token("team-a")}
        variables |= {"HF_HUB_OFFLINE": "0", "HF_HOME": "hub"}
        program = "import huggingface_hub; huggingface_hub.snapshot_download('mergemesh/pool', local_dir='merged')"
        subprocess.run([sys.executable, "-c", program], env=os.environ | variables, check=True)
    else:
        os.makedirs("merged", exist_ok=True)
        shutil.copy("base/config.json", "merged")
        fleet.pull_model("merged/model.safetensors")


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-b")
    contribution_id = fleet.push_input("team-b", "--checkpoint", team="team-b")["contribution_id"]
    update_directory(fleet)
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], modules_to_save=["lm_head"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model("merged"), options)
    train_model(model, create_batch(2), 3, 1e-4).save_pretrained("adapter")
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    update_directory(fleet)
    try:
        fleet.push_input("adapter", *["--parent", "merged"] * ("--no-parent" not in sys.argv))
    except Refusal as refusal:
        print("refused:", refusal)
        return True
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise)
