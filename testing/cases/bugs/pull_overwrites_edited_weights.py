"""`pull` overwrites weights that the user has edited, if the editor has kept the file's metadata.

Promise: cli.md: in a directory, `pull` replaces and deletes only the unedited files that it wrote.
Trigger: after a pull, a script loads model.safetensors, changes a tensor, and saves it with the metadata that it
read, as is usual to keep `format: pt`. A later `pull` uses the same directory.
Expected: the pull is refused, as it is for an edited config, and the file is unchanged.
With the bug: status 0, and the edited weights are gone.
Control: the script saves the file without the metadata.
"""

from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        path = cluster.directory / "model" / "model.safetensors"
        run_successfully(cluster, [0], "pull", "sum", "--output", path.parent)
        with safe_open(path, "numpy") as file:
            metadata = file.metadata()
        tensors = load_file(path)
        tensors["medium"] = tensors["medium"] * 2
        save_file(tensors, path, None if is_control else metadata)
        expected = path.read_bytes()
        result = run_command(cluster, [0], "pull", "sum", "--output", path.parent)
        print(describe_result(result))
        return ["the edited weights were overwritten"] * (path.read_bytes() != expected)


run_script(run_test)
