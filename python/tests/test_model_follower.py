"""`follow_model` keeps the tensors of a loaded model at a version."""

import http.client
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

import mergemesh
from mergemesh._model_tensors import ModelTensors
from product import TIMEOUT_SECONDS, create_client, start_cluster, wait_until
from small_models import perturb_parameters

PROMPT = torch.tensor([[1, 5, 7, 11, 13]])
# The model has several windows, whose boundaries lie inside tensors.
SIZES = {
    "vocab_size": 1500,
    "hidden_size": 96,
    "intermediate_size": 200,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
}
LLAMA = transformers.LlamaConfig(**SIZES)
TIED_LLAMA = transformers.LlamaConfig(**SIZES, tie_word_embeddings=True)


class ServedPool:
    def __init__(self, client, name, directory, config=LLAMA, edit_tensors=None):
        self.client, self.name, self.directory = client, name, directory
        torch.manual_seed(0)
        model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
        model.save_pretrained(directory / "base")
        path = directory / "base/model.safetensors"
        self.tensors = {name: value.clone() for name, value in load_file(path).items()}
        if edit_tensors is not None:
            edit_tensors(self.tensors)
            save_file(self.tensors, path, {"format": "pt"})
        client.create_pool(name, directory / "base", strategy="task_arithmetic")

    def push_delta(self, seed, names=None, **options):
        """Change a twentieth of the elements. Tensors of one shape get the same delta."""

        def create_delta(value):
            noise = torch.randn(value.shape, generator=torch.Generator().manual_seed(seed))
            return noise * (noise > 1.6) * 0.002

        delta = {name: create_delta(self.tensors[name]) for name in names or self.tensors}
        return self.client.push(self.name, delta, force=True, wait="fleet", **options)

    def get_digest(self):
        return self.client.get_version(self.name).set_digest

    def load_model(self, version=None, model_type=transformers.AutoModelForCausalLM, **options):
        """Each load has its own files, since a model may map them."""
        directory = self.directory / f"pull-{len(list(self.directory.iterdir()))}"
        self.client.pull(self.name, directory, version=version)
        return model_type.from_pretrained(directory, **options).eval()

    def wait_for_latest(self, follower):
        return follower.wait_for_version(self.get_digest(), timeout_seconds=TIMEOUT_SECONDS)


@pytest.fixture
def create_pool(cluster, request, tmp_path):
    name = f"follow-{abs(hash(request.node.name))}"
    return lambda *options: ServedPool(create_client(cluster.nodes[0]), name, tmp_path, *options)


@torch.no_grad()
def compute_answer(model):
    return model(PROMPT)[0]


def assert_equal_models(model, expected):
    torch.testing.assert_close(model.state_dict(), expected.state_dict(), rtol=0, atol=0)
    assert torch.equal(compute_answer(model), compute_answer(expected))


def test_answers_equal_a_fresh_load_through_updates_a_retraction_and_a_node_failure(tmp_path):
    with start_cluster(tmp_path / "data", node_count=4) as cluster:
        (tmp_path / "pool").mkdir()
        pool = ServedPool(create_client(cluster.nodes[1]), "chat", tmp_path / "pool", TIED_LLAMA)
        model, answers, stop_event = pool.load_model(), [], threading.Event()
        addresses = [parameter.data_ptr() for parameter in model.parameters()]
        expected = {pool.get_digest(): compute_answer(model)}
        versions = []

        def answer_requests(follower):
            while not stop_event.wait(0.005):
                with follower.hold_version() as version:
                    answers.append((version.set_digest, compute_answer(model)))

        def check_update(follower):
            versions.append(pool.wait_for_latest(follower))
            set_digest = versions[-1].set_digest
            expected[set_digest] = compute_answer(pool.load_model(set_digest))
            wait_until(lambda: answers and answers[-1][0], lambda digest: digest == set_digest)

        reader = mergemesh.Client([node.url for node in cluster.nodes], cluster.admin_token)
        with reader.follow_model("chat", model) as follower, ThreadPoolExecutor() as executor:
            futures = [executor.submit(answer_requests, follower) for _ in range(2)]
            try:
                for seed in range(100):
                    pushed = pool.push_delta(seed, slot=f"run-{seed % 3}", allow_unreachable=True)
                    check_update(follower)
                    if seed == 30:
                        pool.client.retract("chat", pushed.contribution_id, wait="fleet")
                        check_update(follower)
                    elif seed == 60:
                        os.kill(cluster.nodes[0].process_id, signal.SIGKILL)
            finally:
                stop_event.set()
                for future in futures:
                    future.result()
            assert follower.error is None
    assert len({answer.float().numpy().tobytes() for answer in expected.values()}) == 102
    assert {set_digest for set_digest, _ in answers} >= {it.set_digest for it in versions}
    assert all(torch.equal(answer, expected[set_digest]) for set_digest, answer in answers)
    assert [index for index, version in enumerate(versions) if not version.patched] == []
    assert [parameter.data_ptr() for parameter in model.parameters()] == addresses


def copy_embedding(tensors):
    tensors["lm_head.weight"] = tensors["model.embed_tokens.weight"].clone()


def add_unused_tensor(tensors):
    tensors["model.unused_head.weight"] = torch.ones(7, 3)


def widen_norm(tensors):
    tensors["model.norm.weight"] = tensors["model.norm.weight"].float() + 1e-4


def remove_prefix(tensors):
    for name in list(tensors):
        tensors[name.removeprefix("model.")] = tensors.pop(name)


@pytest.mark.parametrize(
    ("config", "edit_tensors", "options"),
    [
        pytest.param(TIED_LLAMA, copy_embedding, {}, id="stored tied copies"),
        pytest.param(
            transformers.MixtralConfig(**SIZES, num_local_experts=3), None, {}, id="fused"
        ),
        pytest.param(transformers.GPTNeoXConfig(**SIZES), None, {}, id="renamed"),
        pytest.param(TIED_LLAMA, remove_prefix, {}, id="no prefix"),
        pytest.param(LLAMA, None, {"model_type": transformers.AutoModel}, id="no head"),
        pytest.param(LLAMA, None, {"dtype": torch.float32}, id="wider dtype"),
        pytest.param(LLAMA, widen_norm, {}, id="rounded norm"),
        pytest.param(LLAMA, add_unused_tensor, {}, id="unused tensor"),
    ],
)
def test_patches_tensors_that_the_loader_has_converted(create_pool, config, edit_tensors, options):
    pool = create_pool(config, edit_tensors)
    model = pool.load_model(**options)
    with pool.client.follow_model(pool.name, model) as follower:
        for seed in range(2):
            pool.push_delta(seed)
            assert pool.wait_for_latest(follower).patched
            assert_equal_models(model, pool.load_model(**options))
        assert model.config._mergemesh_version == pool.get_digest()


def test_patches_a_transposed_tensor(create_pool):
    pool = create_pool()
    model = pool.load_model()
    model.lm_head.weight.data = model.lm_head.weight.data.t().contiguous().t()
    with pool.client.follow_model(pool.name, model) as follower:
        pool.push_delta(0)
        assert pool.wait_for_latest(follower).patched
    assert torch.equal(model.lm_head.weight, pool.load_model().lm_head.weight)


@pytest.mark.parametrize(("dtype", "scale"), [(torch.bfloat16, 0.01), (torch.float32, 1e-9)])
def test_corrects_weights_that_are_not_their_claimed_version(create_pool, dtype, scale):
    pool = create_pool()
    model = perturb_parameters(pool.load_model(dtype=dtype), scale)
    with pool.client.follow_model(pool.name, model) as follower:
        assert_equal_models(model, pool.load_model(dtype=dtype))
        perturb_parameters(model)
        pool.push_delta(0)
        assert not pool.wait_for_latest(follower).patched
        assert_equal_models(model, pool.load_model(dtype=dtype))


def test_starts_with_a_patch_and_changes_no_file(create_pool):
    pool = create_pool()
    model = pool.load_model()
    path = Path(model.name_or_path) / "model.safetensors"
    content = path.read_bytes()
    for seed in range(3):
        pool.push_delta(seed)
        expected = pool.load_model()
    with pool.client.follow_model(pool.name, model) as follower:
        assert follower.wait_for_version().patched
    assert_equal_models(model, expected)
    assert path.read_bytes() == content


def add_parameter(model):
    model.extra = torch.nn.Linear(2, 2)


@pytest.mark.parametrize(
    ("edit_model", "message"),
    [
        (lambda model: model.half(), "is torch.float16, and torch.bfloat16 in the pool"),
        (lambda model: model.lm_head.to("meta"), "lm_head.weight is on the meta device"),
        (lambda model: model.resize_token_embeddings(1400), r"has shape \(1400, 96\)"),
        (add_parameter, "the pool has no tensor for extra.weight"),
    ],
)
def test_refuses_a_model_that_cannot_equal_a_version(create_pool, edit_model, message):
    pool = create_pool()
    model = pool.load_model()
    edit_model(model)
    with pytest.raises(mergemesh.InvalidInputError, match=message):
        pool.client.follow_model(pool.name, model)


def test_writes_no_tensor_of_a_version_whose_tied_copies_differ(create_pool):
    pool = create_pool(TIED_LLAMA, copy_embedding)
    model, expected, set_digest = pool.load_model(), pool.load_model(), pool.get_digest()
    with pool.client.follow_model(pool.name, model) as follower:
        pool.push_delta(0, ["lm_head.weight", "model.norm.weight"])
        with pytest.raises(mergemesh.InvalidInputError, match="tie_word_embeddings=False"):
            pool.wait_for_latest(follower)
        with follower.hold_version() as version:
            assert version.set_digest == set_digest
            assert_equal_models(model, expected)


def test_keeps_the_digest_of_a_model_whose_tensors_were_replaced(create_pool):
    pool = create_pool()
    model, set_digest = pool.load_model(), pool.get_digest()
    with pool.client.follow_model(pool.name, model) as follower:
        model.float()
        pool.push_delta(0)
        with pytest.raises(mergemesh.InvalidInputError, match="moved, converted or added"):
            pool.wait_for_latest(follower)
        with follower.hold_version() as version:
            assert version.set_digest == set_digest


def test_follows_a_channel_and_reports_its_retraction(create_pool):
    pool = create_pool()
    model, pushed = pool.load_model(), pool.push_delta(0)
    pool.client.promote(pool.name, "production")
    pool.push_delta(1)
    with pool.client.follow_model(pool.name, model, channel="production") as follower:
        assert_equal_models(model, pool.load_model("production"))
        pool.client.retract(pool.name, pushed.contribution_id, wait="fleet")
        wait_until(follower.wait_for_version, lambda it: it.retracted == [pushed.contribution_id])
        pool.client.promote(pool.name, "production")
        assert pool.wait_for_latest(follower).retracted == []
        assert_equal_models(model, pool.load_model())


def test_an_open_request_delays_an_update_and_may_close_the_follower(create_pool):
    pool = create_pool()
    model, expected = pool.load_model(), pool.load_model()
    follower = pool.client.follow_model(pool.name, model)
    with follower.hold_version() as version:
        pool.push_delta(0)
        wait_until(lambda: follower._is_switching, bool)
        with follower.hold_version() as nested_version:
            assert nested_version == version
        follower.close()
    with follower.hold_version() as last_version:
        assert (last_version, follower.error) == (version, None)
    assert_equal_models(model, expected)


def test_refuses_requests_after_an_interrupted_update(create_pool, monkeypatch):
    pool, copy_windows = create_pool(), ModelTensors.copy_windows
    with pool.client.follow_model(pool.name, pool.load_model()) as follower:

        def kill_during_write(tensors, write_index, read_index):
            copy_windows(tensors, write_index, read_index)
            if write_index == 0:
                follower._process.kill()

        monkeypatch.setattr(ModelTensors, "copy_windows", kill_during_write)
        pool.push_delta(0)
        wait_until(lambda: follower.error, bool)
        with pytest.raises(mergemesh.ClientError, match="in no version"), follower.hold_version():
            pass


@contextmanager
def start_truncating_proxy(node_url):
    """Yield the URL of a proxy that aborts each patch, and the statuses of its model responses."""
    statuses = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            with closing(http.client.HTTPConnection(urlsplit(node_url).netloc)) as connection:
                connection.request(self.command, self.path, headers=dict(self.headers))
                response = connection.getresponse()
                if self.command == "GET" and urlsplit(self.path).path.endswith("/model"):
                    statuses.append(response.status)
                is_patch = response.status == http.HTTPStatus.IM_USED
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    if name.lower() != "transfer-encoding" or is_patch:
                        self.send_header(name, value)
                self.send_header("Connection", "close")
                self.end_headers()
                while not is_patch and (data := response.read1()):
                    self.wfile.write(data)

        protocol_version = "HTTP/1.1"
        do_HEAD = do_GET  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", statuses
        finally:
            server.shutdown()


def test_downloads_the_whole_model_after_an_aborted_patch(create_pool, cluster):
    pool = create_pool()
    model = pool.load_model()
    with (
        start_truncating_proxy(cluster.nodes[0].url) as (url, statuses),
        mergemesh.Client(url, cluster.admin_token).follow_model(pool.name, model) as follower,
    ):
        pool.push_delta(0)
        wait_until(lambda: statuses.count(200) + statuses.count(226), lambda count: count > 1)
        assert statuses.count(226) == 1
        assert not pool.wait_for_latest(follower).patched
    assert_equal_models(model, pool.load_model())
