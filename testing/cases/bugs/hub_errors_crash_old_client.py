"""Every error with a body makes huggingface_hub 0.26 raise `AttributeError` instead of its own exception.

Promise: the Hub protocol works with huggingface_hub 0.26.
Trigger: requests for an absent pool, an absent revision, and with an invalid token. The control asks for an
existing pool. HUB_CLIENT_PYTHON names an interpreter with huggingface_hub 0.26.
Expected: `repo_exists` and `revision_exists` return False, and `snapshot_download` raises an `HfHubHTTPError`.
With the bug: "AttributeError: 'dict' object has no attribute 'strip'", since the protocol's `error` is a string and
the node's an object.
"""

from client_support import *

PROGRAM = """
import sys, huggingface_hub as hub
calls = [lambda: hub.repo_exists("mergemesh/sum")] if sys.argv[1] == "True" else [
    lambda: hub.repo_exists("mergemesh/absent"),
    lambda: hub.revision_exists("mergemesh/sum", "absent"),
    lambda: hub.snapshot_download("mergemesh/sum", token="invalid"),
]
for call in calls:
    try:
        print(call())
    except Exception as error:
        print(type(error).__name__)
"""


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        environment = {
            **os.environ,
            "HF_ENDPOINT": get_url(0),
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / "hub"),
        }
        command = [find_old_hub_interpreter(), "-c", PROGRAM, str(is_control)]
        results = subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout.split()
        print(results)
        return [f"call {index} raised {result}" for index, result in enumerate(results) if result == "AttributeError"]


run_script(run_test)
