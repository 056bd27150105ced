"""`snapshot_download` accepts a pin as its revision (docs/reference/hub-protocol.md), also one that is named after a Git commit.

Trigger: huggingface_hub 2.9 downloads a pin whose name has 40 hexadecimal digits. The control's name has the prefix `git-`.
Expected: the returned directory has the model, or the call fails with the commit to pass, which gives the model.
With the bug: the call succeeds, and that directory does not exist.
"""

import re

from client_support import *

PROGRAM = "import sys, huggingface_hub; print(huggingface_hub.snapshot_download('mergemesh/sum', revision=sys.argv[1]))"


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        name = "git-" * is_control + hashlib.sha1(b"training code").hexdigest()
        run_successfully(cluster, [0], "pin", "sum", name)
        variables = {"HF_ENDPOINT": get_url(0), "HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
        command = [sys.executable, "-c", PROGRAM, name]
        options = {"env": os.environ | variables, "capture_output": True, "text": True}
        result = subprocess.run(command, check=is_control, **options)
        if advice := re.search(r"pass its commit ([0-9a-f]{40})", result.stderr):
            result = subprocess.run([*command[:-1], advice[1]], **options)
        result.check_returncode()
        path = Path(result.stdout.strip(), "model.safetensors")
        if not path.exists():
            return [f"{path} does not exist"]
        pinned_path = cluster.directory / "pinned.safetensors"
        run_successfully(cluster, [0], "pull", "sum", "--version", name, "--output", pinned_path)
        return [] if path.read_bytes() == pinned_path.read_bytes() else [f"{path} is not the pinned model"]


run_script(run_test)
