"""A Hub download by commit succeeds without the weights after a lost connection.

Trigger: the cache has only the commit's config.json, as after `AutoConfig.from_pretrained`, and the node is killed before
`snapshot_download`.
Expected: an error, or the commit's weights.
With the bug: huggingface_hub returns the partial snapshot.
Control: the node is not killed.
"""

from serving_support import *


def run_test(is_control):
    with Cluster(4) as cluster:
        os.environ.update(HF_ENDPOINT=get_url(3), HF_TOKEN=cluster.token, HF_HOME=str(cluster.directory / "hub"))
        from huggingface_hub import hf_hub_download, model_info, snapshot_download
        from huggingface_hub.errors import LocalEntryNotFoundError

        create_directory_pool(cluster)
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        commit = model_info("mergemesh/sum").sha
        hf_hub_download("mergemesh/sum", "config.json", revision=commit)
        if not is_control:
            cluster.kill_nodes([3])
        try:
            directory = Path(snapshot_download("mergemesh/sum", revision=commit))
        except LocalEntryNotFoundError:
            assert not is_control, "the download has failed although the node runs"
            return []
        return [] if (directory / "model.safetensors").exists() else ["the snapshot has no weights"]


run_script(run_test)
