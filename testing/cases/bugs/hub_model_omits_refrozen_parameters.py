"""A frozen tensor is pushed if it differs from the files that were loaded (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: a LoRA run loads the pool through the Hub protocol, also trains lm_head, and freezes it before the push
with parent=. The Hub's cache has only that revision, and its files are unchanged.
Expected: the trained model, or a refusal.
With the bug: the push succeeds without a warning, with only the LoRA factors.
Control: the run loads a pulled directory.
"""

from model_conversion import *


def check_promise(fleet):
    os.environ.update(
        HF_HUB_OFFLINE="0",
        HF_ENDPOINT=f"http://127.0.2.1:{HTTP_PORT}",
        HF_TOKEN=fleet.get_token("team-a"),
        HF_HOME=str(fleet.directory / "hub"),
    )
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    client = fleet.create_client()
    digest = client.pull("pool", "start").set_digest
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model("start" if IS_CONTROL else "mergemesh/pool"), options)
    print("cached revisions:", len(list(fleet.directory.glob("hub/hub/models--*/snapshots/*"))))
    model.get_output_embeddings().requires_grad_(True)
    client.push("pool", perturb_parameters(model).requires_grad_(False), parent=digest, wait="fleet")
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), model.merge_and_unload(), actual, create_batch(0))


run_script(check_promise)
