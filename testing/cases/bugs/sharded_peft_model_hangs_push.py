"""Docs/python.md: `push` refuses a DTensor that is split over ranks. Needs the mergemesh package on PYTHONPATH.

Trigger: 2 ranks shard a PeftModel with FSDP2. Rank 0 calls Client.push(model) while rank 1 waits in a barrier.
Expected: InvalidInputError within 20 s, or a saved push.
With the bug: both ranks block until the process group's timeout, by default 30 minutes. save_pretrained starts a
collective operation before the package checks for DTensors.
Control: rank 0 pushes model.state_dict(), which is refused at once.
"""

import faulthandler
import subprocess

from model_conversion import *

PUSH_TIMEOUT = 20


def run_rank():
    import mergemesh
    import peft
    import torch.distributed as distributed
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    distributed.init_process_group("gloo")
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], task_type="CAUSAL_LM")
    model = perturb_parameters(peft.get_peft_model(load_causal_model("base"), options))
    fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
    distributed.barrier()
    if distributed.get_rank() == 0:
        open("push-started", "w").close()
        faulthandler.dump_traceback_later(PUSH_TIMEOUT, exit=True)
        try:
            mergemesh.Client().push("pool", model.state_dict() if IS_CONTROL else model)
        except mergemesh.InvalidInputError as error:
            print("refused:", error)
        faulthandler.cancel_dump_traceback_later()
        open("push-ended", "w").close()
    distributed.barrier()


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    environment = os.environ | dict(
        WORLD_SIZE="2",
        MASTER_ADDR="127.0.0.1",
        MASTER_PORT="29500",
        GLOO_SOCKET_IFNAME="lo",
        MERGEMESH_URL=f"http://127.0.2.1:{HTTP_PORT}",
        MERGEMESH_TOKEN=fleet.get_token("team-a"),
    )
    processes = [
        subprocess.Popen([sys.executable, SCRIPT_PATH, "--rank", *sys.argv[1:]], env=environment | {"RANK": str(rank)})
        for rank in range(2)
    ]
    try:
        processes[0].wait(200)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    assert os.path.exists("push-started"), "rank 0 failed before its push"
    return os.path.exists("push-ended")


SCRIPT_PATH = os.path.abspath(__file__)
run_rank() if "--rank" in sys.argv else run_script(check_promise)
