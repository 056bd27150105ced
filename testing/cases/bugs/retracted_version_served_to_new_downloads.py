"""For 60 s after `retract --wait fleet`, new downloads still get the whole version with the contribution.

Promise: an unpinned version with a retracted contribution gives `version_gone`; only resumed downloads get 60 s.
Trigger: a version is pulled, and its contribution is retracted. 5 s later, another token that has downloaded
nothing requests the version by digest, through the Hub path and with an arbitrary `If-Range`. Control: the requests
come after 65 s.
Expected: `version_gone`, as for a plain request.
With the bug: 200 with the whole model.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        digest = cluster.run_checked([0], "pull", "sum", "--output", cluster.directory / "model.safetensors")[
            "set_digest"
        ]
        cluster.run_checked([0], "retract", "sum", bad_id, "--wait", "fleet")
        time.sleep(65 if is_control else 5)
        assert cluster.get_version_markers(0, digest) == "version_gone"
        authorization, faults = {"Authorization": f"Bearer {cluster.create_token('reader', 'read')}"}, []
        for path, headers in (
            (f"/mergemesh/sum/resolve/{digest}/model.safetensors", {}),
            (f"/v1/pools/sum/model?version={digest}", {"If-Range": '"other"'}),
        ):
            connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT)
            connection.request("GET", path, headers=authorization | headers)
            response = connection.getresponse()
            if response.status == 200 and 1 in read_markers(response.read()):
                faults.append(f"GET {path} with {headers} returns the retracted delta")
        return faults


run_case(__doc__, find_faults)
