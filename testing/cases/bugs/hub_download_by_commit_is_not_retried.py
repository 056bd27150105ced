"""A download by commit works with huggingface_hub 2.9 (U47, U48), which retries a 503 or 429 for a file that it lacks.

Trigger: hf_hub_download(revision=COMMIT) reaches a node that has restarted and catches up 3 s later. The control has no restart.
Expected: the client retries and gets the file, as before e1f41060.
With the bug: the HEAD request's catching_up has the code RevisionNotFound, so the client fails without a retry.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        os.environ.update(HF_ENDPOINT=get_url(0), HF_TOKEN=cluster.token, HF_HOME=str(cluster.directory / "hub"))
        from huggingface_hub import hf_hub_download, model_info

        start_cluster(cluster)
        cluster.push_delta(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1])
        commit = model_info("mergemesh/sum").sha
        if not is_control:
            cluster.kill_nodes([0])
            cluster.signal_nodes([1, 2], signal.SIGSTOP)
            cluster.start_nodes([0])
            assert wait_until(lambda: cluster.send_request(0, "GET", "/healthz").status == 200)
            threading.Timer(3, cluster.signal_nodes, ([1, 2], signal.SIGCONT)).start()
        start_time = get_time()
        try:
            path = hf_hub_download("mergemesh/sum", "model.safetensors", revision=commit)
        except Exception as error:
            return [f"{type(error).__name__} after {get_time() - start_time:.1f} s: {' '.join(str(error).split())}"]
        print(f"downloaded after {get_time() - start_time:.1f} s")
        assert read_markers(Path(path).read_bytes()) == {1}
        return []


run_script(run_test)
