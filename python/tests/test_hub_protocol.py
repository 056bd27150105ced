"""The Hub protocol beyond a download, through `huggingface_hub`."""

from pathlib import Path

import pytest
import torch
import transformers
from huggingface_hub import HfApi, constants
from huggingface_hub.errors import HfHubHTTPError, RepositoryNotFoundError, RevisionNotFoundError

from product import create_client, start_cluster
from small_models import build_model, perturb_parameters


def create_api(node):
    return HfApi(endpoint=node.url, token=node.admin_token)


def create_pool(node, name, directory):
    """Create a pool of a small model, and return that model."""
    model = build_model()
    model.save_pretrained(directory / "base")
    create_client(node).create_pool(name, directory / "base", strategy="average")
    return model


def list_corrupt_files(api, repository, cache_directory):
    verification = api.verify_repo_checksums(repository, cache_dir=cache_directory)
    assert verification.checked_count > 2
    assert not verification.missing_paths
    return [mismatch["path"] for mismatch in verification.mismatches]


def test_verifies_a_cache(cluster, tmp_path):
    api = create_api(cluster.nodes[0])
    create_pool(cluster.nodes[0], "verified", tmp_path)
    snapshot = Path(api.snapshot_download("mergemesh/verified", cache_dir=tmp_path / "hub"))
    assert list_corrupt_files(api, "mergemesh/verified", tmp_path / "hub") == []
    path = snapshot / "model.safetensors"
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    assert list_corrupt_files(api, "mergemesh/verified", tmp_path / "hub") == [path.name]


def test_lists_refs_commits_and_paths(cluster, tmp_path):
    node, repository = cluster.nodes[0], "mergemesh/history"
    api, client = create_api(node), create_client(node)
    model = create_pool(node, "history", tmp_path)
    client.pin("history", "paper")
    client.push("history", perturb_parameters(model).state_dict(), checkpoint=True, wait="fleet")
    client.promote("history", "production")
    first, second = (api.model_info(repository, revision=name).sha for name in ["paper", "main"])

    refs = api.list_repo_refs(repository, include_pull_requests=True)
    branches = {ref.name: ref.target_commit for ref in refs.branches}
    assert branches == {"main": second, "production": second}
    assert [(ref.ref, ref.target_commit) for ref in refs.tags] == [("refs/tags/paper", first)]
    for revision, expected in [(None, [second, first]), ("paper", [first])]:
        commits = api.list_repo_commits(repository, revision=revision)
        assert [commit.commit_id for commit in commits] == expected
    (entry,) = api.get_paths_info(repository, ["config.json", "absent.json"])
    assert (entry.path, entry.size) == (
        "config.json",
        (tmp_path / "base/config.json").stat().st_size,
    )


def test_refuses_the_snapshot_of_a_pin_that_is_named_like_a_commit(cluster, tmp_path):
    api, repository, name = create_api(cluster.nodes[0]), "mergemesh/git", "a1" * 20
    create_pool(cluster.nodes[0], "git", tmp_path)
    create_client(cluster.nodes[0]).pin("git", name)
    commit = api.model_info(repository, revision=name).sha
    with pytest.raises(RevisionNotFoundError, match=f"pass its commit {commit}"):
        api.snapshot_download(repository, revision=name, cache_dir=tmp_path / "hub")
    snapshot = api.snapshot_download(repository, revision=commit, cache_dir=tmp_path / "hub")
    path = api.hf_hub_download(repository, "config.json", revision=name, cache_dir=tmp_path / "hub")
    assert Path(path).samefile(Path(snapshot, "config.json"))


def test_checks_a_token(cluster, tmp_path):
    api = create_api(cluster.nodes[0])
    create_pool(cluster.nodes[0], "checked", tmp_path)
    assert api.whoami()["auth"]["accessToken"]["role"] == "write"
    api.auth_check("mergemesh/checked")
    with pytest.raises(RepositoryNotFoundError):
        api.auth_check("mergemesh/absent")
    with pytest.raises(HfHubHTTPError, match="Invalid user token"):
        api.whoami(token="wrong")


def test_a_refused_client_does_not_fall_back_to_its_cache(cluster, tmp_path):
    api, repository = create_api(cluster.nodes[0]), "mergemesh/refused"
    create_pool(cluster.nodes[0], "refused", tmp_path)
    api.snapshot_download(repository, cache_dir=tmp_path / "hub")
    options = {"cache_dir": tmp_path / "hub", "token": "invalid"}
    with pytest.raises(RevisionNotFoundError, match="unauthenticated"):
        api.snapshot_download(repository, **options)
    with pytest.raises(RevisionNotFoundError, match="unauthenticated"):
        api.hf_hub_download(repository, "model.safetensors", **options)


@pytest.mark.parametrize(("name", "escaped"), [("a--b", "_a-_-_b"), ("a_.git", "_a__._git")])
def test_addresses_a_pool_whose_name_clients_refuse(name, escaped, cluster, tmp_path):
    create_pool(cluster.nodes[0], name, tmp_path)
    api = create_api(cluster.nodes[0])
    path = api.hf_hub_download(f"mergemesh/{escaped}", "config.json", cache_dir=tmp_path / "hub")
    assert Path(path).read_bytes() == (tmp_path / "base/config.json").read_bytes()


def test_lists_the_weights_of_a_diffusers_model_under_their_name(cluster, tmp_path):
    build_model().save_pretrained(tmp_path / "base")
    (tmp_path / "base/config.json").write_text('{"_diffusers_version": "0.44.0"}')
    create_client(cluster.nodes[0]).create_pool("unet", tmp_path / "base", strategy="average")
    snapshot = create_api(cluster.nodes[0]).snapshot_download("mergemesh/unet", cache_dir=tmp_path)
    names = [path.name for path in Path(snapshot).glob("*.safetensors")]
    assert names == ["diffusion_pytorch_model.safetensors"]


def test_serves_a_model_above_the_file_limit_as_shards(tmp_path, monkeypatch):
    environment = {"MERGEMESH_HUB_FILE_LIMIT": "0"}
    with start_cluster(tmp_path / "cluster", node_count=3, environment=environment) as cluster:
        node = cluster.nodes[0]
        model = perturb_parameters(create_pool(node, "large", tmp_path))
        create_client(node).push("large", model.state_dict(), checkpoint=True, wait="node")
        model_size = (tmp_path / "base/model.safetensors").stat().st_size
        monkeypatch.setattr(constants, "MAX_HTTP_DOWNLOAD_SIZE", model_size // 2)
        api = create_api(node)
        snapshot = api.snapshot_download("mergemesh/large", cache_dir=tmp_path / "hub")
        assert not api.file_exists("mergemesh/large", "model.safetensors")
        assert list_corrupt_files(api, "mergemesh/large", tmp_path / "hub") == []
    loaded_model = transformers.LlamaForCausalLM.from_pretrained(snapshot)
    torch.testing.assert_close(loaded_model.state_dict(), model.state_dict())
