"""`pull --lockfile` refuses a lockfile with the same values, if a JSON tool has written 1.0 as 1.

Promise: versions.md: a lockfile pull fails if its set or recipe was edited. Here neither was. http-api.md: the
manifest, saved as a file, is the lockfile.
Trigger: the lockfile is written again as JavaScript's `JSON.stringify`, Go's `encoding/json` and jq 1.6 write it:
whole numbers have no fraction. Every recipe with the default lambda has such a number.
Expected: the pull succeeds, as `merge --lockfile` does with the same file.
With the bug: status 1: "has recipe {...}, but its version has {...}", with two recipes of equal values.
Control: the file is written again with other indentation only.
"""

from client_support import *


def parse_number(text):
    value = float(text)
    return int(value) if value.is_integer() else value


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base, lockfile = cluster.directory / "base.safetensors", cluster.directory / "model.lock"
        base.write_bytes(encode_tensors(create_base()))
        delta = write_delta(cluster, 1)
        run_successfully(cluster, [0], "push", "sum", delta, "--wait")
        pull_arguments = ["pull", "sum", "--output", cluster.directory / "model.safetensors", "--lockfile", lockfile]
        run_successfully(cluster, [0], *pull_arguments)
        values = json.loads(lockfile.read_text(), parse_float=float if is_control else parse_number)
        lockfile.write_text(json.dumps(values, indent=4))
        offline = cluster.directory / "offline.safetensors"
        run_successfully(cluster, [0], "merge", "--base", base, "--lockfile", lockfile, "--output", offline, delta)
        result = run_command(cluster, [0], *pull_arguments)
        print(describe_result(result))
        return ["pull refuses a lockfile that merge accepts"] * (result.status != 0)


run_script(run_test)
