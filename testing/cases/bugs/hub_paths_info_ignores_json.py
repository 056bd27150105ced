"""Hub clients in JavaScript and Rust are told that a pool's files do not exist.

Promise: checkpoints.md ("Every node serves a pool as the Hugging Face repository `mergemesh/POOL`").
Trigger: the requests of @huggingface/hub 2.17: `paths-info` with a JSON body, which the crate hf-hub 1.0 sends too,
`HEAD` of `raw/main/FILE` for `fileExists`, and the revision `HEAD` for `modelInfo`. Its `accessToken` must also start
with `hf_`.
Expected: the answers to the equivalent requests of huggingface_hub.
With the bug: `paths-info` gives 200 and an empty list, so `snapshotDownload` fails. The other two give 404,
and a token with that prefix gives 401.
`--control` sends the requests of huggingface_hub.
"""

import httpx

from client_support import *

FILE_NAME = "model.safetensors"


def run_test(is_control):
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        headers = {"Authorization": f"Bearer {cluster.token}"}
        client = httpx.Client(base_url=get_url(0), headers=headers, follow_redirects=True, trust_env=False)
        encoding, route, revision = ("data", "resolve", "main") if is_control else ("json", "raw", "HEAD")
        listing = client.post("/api/models/mergemesh/sum/paths-info/main", **{encoding: {"paths": [FILE_NAME]}})
        violations = [] if FILE_NAME in listing.text else [f"paths-info gave {listing.status_code} {listing.text}"]
        token = cluster.token if is_control else "hf_" + cluster.token.removeprefix("hf_")
        responses = [
            client.head(f"/mergemesh/sum/{route}/main/{FILE_NAME}"),
            client.get(f"/api/models/mergemesh/sum/revision/{revision}"),
            client.get("/api/whoami-v2", headers={"Authorization": f"Bearer {token}"}),
        ]
        return violations + [f"{it.url.path} gave {it.status_code}" for it in responses if it.status_code != 200]


run_script(run_test)
