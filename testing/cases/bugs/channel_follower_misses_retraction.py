"""`pull` reports a retracted contribution of a channel until the channel moves (docs/reference/versions.md, "Channels").

Trigger: `pull --follow --version production` is running at the retraction. The control starts it afterwards.
Expected: the follower's output names the retracted contribution within 15 s.
With the bug: the follower prints nothing, and the result of `retract --wait fleet` does not name the channel either.
"""

import subprocess
import time
from pathlib import Path

from model_conversion import *


def wait_for_text(path, text, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while text not in path.read_text():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    train_model(load_causal_model("base"), create_batch(1)).save_pretrained("a")
    push = fleet.run_setup("push", "pool", "a", "--checkpoint", "--wait", "fleet", team="team-a")
    set_digest = fleet.run_setup("promote", "pool", "production")["set_digest"]

    def retract_contribution():
        result = fleet.run_setup("retract", "pool", push["contribution_id"], "--wait", "fleet", team="team-a")
        print(f"the retraction's result names the channel: {'production' in json.dumps(result)}")

    if IS_CONTROL:
        retract_contribution()
    log_path = Path("follower.log")
    command = [BINARY, "pull", "pool", "--output", "served", "--follow", "--version", "production"]
    command += ["--url", f"http://127.0.2.1:{HTTP_PORT}", "--token", fleet.get_token(None)]
    with log_path.open("w") as log_file, subprocess.Popen(command, stdout=log_file, stderr=log_file) as follower:
        try:
            assert wait_for_text(log_path, set_digest, 30), f"the follower did not pull {set_digest}"
            if not IS_CONTROL:
                retract_contribution()
            is_reported = wait_for_text(log_path, push["contribution_id"][:12], 15)
        finally:
            follower.terminate()
    print(f"the follower names the retracted contribution: {is_reported}")
    return is_reported


run_script(check_promise)
