"""After a retraction and the deletion of its payload, a node still sends the patch that rebuilds the version with that
contribution.

Promise: a retracted payload leaves every disk within minutes; such a version gives `version_gone`.
Trigger: a reader pulls version A. Another pulls version B, which adds delta 1. Delta 1 is retracted, and version C
is published and pulled. 70 s later the first reader requests the patches from A. A local HTTP server passes the
first patch of the chain to `pull`. Control: nobody pulls B.
Expected: the response permits computing only C.
With the bug: `pull` writes the exact bytes of B, whose difference from A is the retracted delta.
"""

import http.server

from slot_support import *

PROXY_NODE = 99


def select_first_patch(body, patch_count):
    frames, offset = [], 0
    while offset < len(body):
        end = offset + 4 + struct.unpack_from("<I", body, offset)[0]
        frames.append(body[offset:end])
        offset = end
    return b"".join(frames[::patch_count])


def serve_patch(patch, version):
    class PatchHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(226 if "/model" in self.path else 404)
            headers = {
                "X-Patch-Count": 1,
                "X-Set-Digest": version["set_digest"],
                "X-Model-Hash": version["model_hash"],
                "Content-Length": len(patch),
            }
            [self.send_header(name, value) for name, value in headers.items()]
            self.end_headers()
            self.wfile.write(patch)

    server = http.server.ThreadingHTTPServer((f"127.0.2.{PROXY_NODE + 1}", HTTP_PORT), PatchHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def find_faults(is_control):
    with SlotCluster(3, bulk_size=2_000_000) as cluster:
        start_cluster(cluster)
        pull_model = lambda name, node=0: cluster.run_command(
            [node], "--retry-timeout", "1s", "pull", "sum", "--output", cluster.directory / f"{name}.safetensors"
        )
        first_hash = pull_model("first")[1]["model_hash"]
        pull_model("second")
        bad_push = cluster.push_delta(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1])
        bad_version = cluster.send_request(0, "GET", "/v1/pools/sum/version").body
        if not is_control:
            pull_model("second")
        cluster.push_file(0, 3)
        cluster.run_checked([0], "retract", "sum", bad_push["contribution_id"], "--wait", "fleet")
        pull_model("second")
        time.sleep(70)
        assert cluster.get_version_markers(0, bad_version["set_digest"]) == "version_gone"
        assert not cluster.list_payload_files(0, bad_push["payload_hash"]), "the payload was not deleted"

        connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT)
        connection.request(
            "GET",
            "/v1/pools/sum/model",
            headers={
                "Authorization": f"Bearer {cluster.create_token('reader', 'read')}",
                "A-IM": "mergemesh-patch",
                "If-None-Match": f'"{first_hash}"',
            },
        )
        response = connection.getresponse()
        print(f"status {response.status}, {response.headers['X-Patch-Count']} patches")
        if response.status != 226:
            return []
        serve_patch(select_first_patch(response.read(), int(response.headers["X-Patch-Count"])), bad_version)
        print("error of the local pull:", pull_model("first", PROXY_NODE)[0])
        is_rebuilt = (
            blake3((cluster.directory / "first.safetensors").read_bytes()).hexdigest() == bad_version["model_hash"]
        )
        return ["the first patch rebuilds the version with the retracted delta"] * is_rebuilt


run_case(__doc__, find_faults)
