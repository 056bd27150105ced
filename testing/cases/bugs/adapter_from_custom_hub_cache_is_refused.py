"""An adapter with only LoRA factors needs no parent (docs/reference/parents.md). Needs the mergemesh package on PYTHONPATH.

Trigger: team-c loads the latest version through the Hub protocol with `cache_dir=`, trains only LoRA factors, and
calls Client.push with the PeftModel. The loaded version is still the pool's latest.
Expected: the push is accepted, as on the release 1060378.
With the bug: "frozen tensors ... differ from the pool's base, and the model that was loaded is not available".
Control: the model is loaded without `cache_dir`.
"""

from model_conversion import *


def check_promise(fleet):
    os.environ.update(
        HF_HUB_OFFLINE="0",
        HF_ENDPOINT=f"http://127.0.2.1:{HTTP_PORT}",
        HF_TOKEN=fleet.get_token("team-c"),
        HF_HOME=str(fleet.directory / "hub"),
    )
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-a")
    fleet.push_input("team-a", "--checkpoint")
    options = {} if IS_CONTROL else {"cache_dir": "model-cache"}
    model = load_causal_model("mergemesh/pool", **options)
    config = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(model, config), create_batch(2))
    print(fleet.create_client("team-c").push("pool", model).contribution_id)
    return True


run_script(check_promise, is_refusal_allowed=False)
