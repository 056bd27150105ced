"""Two first runs of one `pull --lockfile` command get different versions, and the slower one rewrites the lockfile.

Promise: docs/reference/versions.md: "The first run writes it, and later runs pull that version."
Trigger: two jobs of one evaluation share a lockfile that does not exist yet. The first job's download is slow.
Meanwhile a push is published, and the second job runs. The control starts the second job after the first has ended.
Expected: every run that succeeds has the version of the lockfile, and the lockfile never changes.
With the bug: both exit with status 0 and different models. The lockfile first has the second job's version and then
the first job's.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        lock_path, has_started, may_continue = (
            cluster.directory / "evaluation.lock",
            threading.Event(),
            threading.Event(),
        )

        def delay_model(request_line, _):
            if b"/model" in request_line:
                has_started.set()
                may_continue.wait(5)

        def start_pull(url, name):
            return start_command(
                cluster,
                [url],
                "pull",
                "sum",
                "--output",
                cluster.directory / f"{name}.safetensors",
                "--lockfile",
                lock_path,
            )

        first = start_pull(TcpProxy(0, on_response=delay_model).url, "first")
        assert has_started.wait(10)
        if is_control:
            first.wait()
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 2), "--wait", "fleet")
        results, locked_digests = [], []
        for process in (start_pull(0, "second"), first):
            results.append(finish_command(process))
            locked_digests.append(json.loads(lock_path.read_text())["set_digest"][:12])
            may_continue.set()
        pulled_digests = [result.value["set_digest"][:12] for result in results if result.status == 0]
        print("pulled by the second and the first job:", pulled_digests, "lockfile after each:", locked_digests)
        return (
            ["runs with one lockfile succeeded with different versions"]
            if len(set(pulled_digests + locked_digests)) > 1
            else []
        )


run_script(run_test)
