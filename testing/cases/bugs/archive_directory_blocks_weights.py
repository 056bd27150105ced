"""An archive of config files is refused with its cause, or the pool can be pulled.

Trigger: the archive has a diffusers config.json, and diffusion_pytorch_model.safetensors/config.json.
Expected: 422, as for model.safetensors/config.json.
With the bug: 201. Every `pull` to a directory then fails, and a pool's files cannot be changed.
Control: the directory is named other/.
"""

import io
import tarfile

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        buffer, content = io.BytesIO(), b'{"_diffusers_version": "0.44.0"}'
        with tarfile.open(fileobj=buffer, mode="w") as archive:
            for name in (
                "config.json",
                ("other" if is_control else "diffusion_pytorch_model.safetensors") + "/config.json",
            ):
                entry = tarfile.TarInfo(name)
                entry.size = len(content)
                archive.addfile(entry, io.BytesIO(content))
        status = cluster.send_request(0, "PUT", "/v1/pools/sum/files", buffer.getvalue()).status
        assert status == 201 or status == 422 and not is_control, f"storing the files gave status {status}"
        pulled = run_command(cluster, [0], "pull", "sum", "--output", cluster.directory / "merged")
        print(f"storing the files: status {status}; pull: {describe_result(pulled)}")
        return [] if pulled.status == 0 else ["the pool cannot be pulled to a directory"]


run_script(run_test)
