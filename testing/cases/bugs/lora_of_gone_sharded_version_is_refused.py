"""An adapter with only LoRA factors needs no parent (docs/reference/parents.md).

Trigger: a version above --hub-file-limit is downloaded through the Hub protocol, and plain LoRA is trained on it. Meanwhile
another team retracts a contribution of that version. The control has no retraction. Expected: the push succeeds, as it does
for an unsharded or pulled version. With the bug: "the adapter was trained on another base ... Push it to a pool of that model".
"""

import subprocess

from model_conversion import *

os.environ["MERGEMESH_HUB_FILE_LIMIT"] = "1"


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(create_llama()).save_pretrained("team-b")
    contribution_id = fleet.push_input("team-b", "--checkpoint", team="team-b")["contribution_id"]
    variables = {"HF_ENDPOINT": f"http://127.0.2.1:{HTTP_PORT}", "HF_TOKEN": fleet.get_token("team-a")}
    variables |= {"HF_HUB_OFFLINE": "0", "HF_HOME": "hub"}
    program = "import huggingface_hub; huggingface_hub.snapshot_download('mergemesh/pool', local_dir='merged')"
    subprocess.run([sys.executable, "-c", program], env=os.environ | variables, check=True)
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], task_type="CAUSAL_LM")
    train_model(peft.get_peft_model(load_causal_model("merged"), options), create_batch(2)).save_pretrained("adapter")
    if not IS_CONTROL:
        fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    fleet.push_input("adapter")
    return True


run_script(check_promise, is_refusal_allowed=False)
