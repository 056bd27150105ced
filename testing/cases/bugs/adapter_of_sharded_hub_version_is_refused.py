"""An adapter with only LoRA factors needs no parent (docs/reference/parents.md).

Trigger: a version above --hub-file-limit is downloaded through the Hub protocol, and plain LoRA is trained on it. The control
has the default limit. Expected: the push succeeds.
With the bug: the shards have no set_digest and the config no mark, so it is refused as trained on another base.
"""

import subprocess

from model_conversion import *

if not IS_CONTROL:
    os.environ["MERGEMESH_HUB_FILE_LIMIT"] = "1"


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(create_llama()).save_pretrained("team-b")
    fleet.push_input("team-b", "--checkpoint", team="team-b")
    variables = {
        "HF_ENDPOINT": f"http://127.0.2.1:{HTTP_PORT}",
        "HF_TOKEN": fleet.get_token(None),
        "HF_HUB_OFFLINE": "0",
    }
    program = "import huggingface_hub; huggingface_hub.snapshot_download('mergemesh/pool', local_dir='merged')"
    subprocess.run([sys.executable, "-c", program], env=os.environ | variables | {"HF_HOME": "hub"}, check=True)
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], task_type="CAUSAL_LM")
    train_model(peft.get_peft_model(load_causal_model("merged"), options), create_batch(2)).save_pretrained("adapter")
    fleet.push_input("adapter")
    return True


run_script(check_promise, is_refusal_allowed=False)
