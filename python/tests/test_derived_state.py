"""A live model computes what a fresh load of its version does, or is refused."""

import copy
import functools
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import transformers
from safetensors.torch import load_file

import mergemesh
from product import TIMEOUT_SECONDS, create_client

INPUTS = torch.linspace(-1, 1, 8).view(2, 4)


class LivePool:
    """`load_model` gets the directory of a pulled version."""

    def __init__(self, client, name, directory, base, load_model):
        self.client, self.name, self.directory = client, name, directory
        self._load_model = load_model
        client.create_pool(name, base, strategy="task_arithmetic")

    def pull_version(self):
        directory = self.directory / f"pull-{len(list(self.directory.iterdir()))}"
        self.client.pull(self.name, directory)
        return directory

    def load_model(self):
        return self._load_model(self.pull_version()).eval()

    def follow_model(self, model):
        return self.client.follow_model(self.name, model)

    def push_delta(self, follower=None):
        tensors = load_file(self.pull_version() / "model.safetensors")
        floats = {name: value for name, value in tensors.items() if value.is_floating_point()}
        delta = {name: torch.rand(value.shape) * 0.02 for name, value in floats.items()}
        self.client.push(self.name, delta, force=True, wait="fleet")
        set_digest = self.client.get_version(self.name).set_digest
        return follower and follower.wait_for_version(set_digest, timeout_seconds=TIMEOUT_SECONDS)


@pytest.fixture
def create_pool(cluster, request, tmp_path):
    torch.manual_seed(0)
    name = f"derived-{abs(hash(request.node.name))}"
    with torch.no_grad():
        yield functools.partial(LivePool, create_client(cluster.nodes[0]), name, tmp_path)


@pytest.fixture
def create_module_pool(create_pool):
    def create(create_module):
        def load_model(directory):
            module = create_module()
            module.load_state_dict(load_file(directory / "model.safetensors"))
            return module

        state = create_module().state_dict()
        return create_pool(
            {name: it.contiguous().clone() for name, it in state.items()}, load_model
        )

    return create


def check_updates(pool, compute_output, *, is_warm):
    """Return the versions of two updates, after each of which the model equals a fresh load."""
    model, versions, outputs = pool.load_model(), [], []
    if is_warm:
        compute_output(model)
        pool.push_delta()
    with pool.follow_model(model) as follower:
        for index in range(3):
            if index:
                versions.append(pool.push_delta(follower))
            with follower.hold_version():
                outputs.append(compute_output(model))
            assert torch.equal(outputs[-1], compute_output(pool.load_model()))
    assert not torch.equal(outputs[1], outputs[2])
    assert not any(module.training for module in model.modules())
    return versions


def compute_text_output(model):
    return model(torch.arange(8)[None])[0]


def compute_image_output(model):
    return model(torch.linspace(-1, 1, 3 * 64 * 64).view(1, 3, 64, 64))[0]


def compute_decoded_audio(model):
    return model.decode(torch.arange(8).view(1, 2, 4))[0]


def compute_audio_output(model):
    return model(torch.linspace(-1, 1, 400)[None])[0]


SIZES = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
RWKV = transformers.RwkvConfig(vocab_size=16, hidden_size=16, num_hidden_layers=5, rescale_every=2)
LEVIT = transformers.LevitConfig(
    image_size=64,
    hidden_sizes=[16] * 3,
    num_attention_heads=[2] * 3,
    depths=[1] * 3,
    key_dim=[8] * 3,
    initializer_range=0.3,
)
MIMI = transformers.MimiConfig(
    **SIZES,
    num_attention_heads=2,
    num_key_value_heads=2,
    num_filters=4,
    upsampling_ratios=[2],
    upsample_groups=16,
    codebook_size=8,
    codebook_dim=8,
    vector_quantization_hidden_dimension=8,
    num_quantizers=2,
)
CONFORMER = transformers.Wav2Vec2ConformerConfig(
    **SIZES,
    num_attention_heads=2,
    conv_dim=[8] * 7,
    num_conv_pos_embedding_groups=2,
    position_embeddings_type="rotary",
)


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(
    ("config", "dtype", "compute_output"),
    [
        pytest.param(RWKV, torch.float16, compute_text_output, id="rescaled weights"),
        pytest.param(LEVIT, torch.float32, compute_image_output, id="evaluation cache"),
        pytest.param(MIMI, torch.float32, compute_decoded_audio, id="lazy attribute"),
        pytest.param(CONFORMER, torch.float32, compute_audio_output, id="cache with a length"),
    ],
)
def test_a_transformers_model_equals_a_fresh_load(
    create_pool, tmp_path, config, dtype, compute_output, is_warm
):
    model = transformers.AutoModel.from_config(copy.deepcopy(config)).to(dtype)
    model.save_pretrained(tmp_path / "base")
    pool = create_pool(tmp_path / "base", transformers.AutoModel.from_pretrained)
    assert all(it.patched for it in check_updates(pool, compute_output, is_warm=is_warm))


class CachingLayer(torch.nn.Linear):
    def __init__(self):
        super().__init__(4, 4)

    def forward(self, inputs):
        return inputs @ self.get_matrix()


class LazyAttribute(CachingLayer):
    def get_matrix(self):
        if not hasattr(self, "is_cached"):
            self.matrix, self.is_cached = self.weight * 2, True
        return self.matrix


class LazyBuffer(CachingLayer):
    def __init__(self):
        super().__init__()
        self.register_buffer("matrix", None, persistent=False)

    def get_matrix(self):
        if self.matrix is None:
            self.matrix = self.weight * 2
        return self.matrix


class NestedContainers(CachingLayer):
    def __init__(self):
        super().__init__()
        self.caches = {"matrices": [], "keys": set()}

    def get_matrix(self):
        if "cpu" not in self.caches["keys"]:
            self.caches["keys"].add("cpu")
            self.caches["matrices"].append(self.weight * 2)
        return self.caches["matrices"][0]


class CachedScale(CachingLayer):
    """`wrap_scale` and `unwrap_scale` convert the cache, which is no tensor."""

    wrap_scale = unwrap_scale = staticmethod(float)

    def get_matrix(self):
        if getattr(self, "scale", None) is None:
            self.scale = self.wrap_scale(self.weight.sum())
        return self.weight * self.unwrap_scale(self.scale)


class CachedArray(CachedScale):
    wrap_scale = staticmethod(lambda it: it.detach().numpy())


class CachedObject(CachedScale):
    wrap_scale = staticmethod(lambda it: types.SimpleNamespace(value=it))
    unwrap_scale = staticmethod(lambda it: it.value)


class CachedPartial(CachedScale):
    wrap_scale = staticmethod(lambda it: functools.partial(float, it))
    unwrap_scale = staticmethod(lambda it: it())


def wrap_method(method):
    return lambda *arguments: method(*arguments)


class DecoratedMethod(CachingLayer):
    wrap_scale = unwrap_scale = staticmethod(float)
    get_matrix = wrap_method(CachedScale.get_matrix)


class FloatProperty(CachingLayer):
    @functools.cached_property
    def scale(self):
        return float(self.weight.sum())

    def get_matrix(self):
        return self.weight * self.scale


class ComputedName(CachingLayer):
    def get_matrix(self, name="scale"):
        if not hasattr(self, name):
            setattr(self, name, float(self.weight.sum()))
        return self.weight * self.scale


class FlaggedList(CachingLayer):
    def __init__(self):
        super().__init__()
        self.scales, self.is_cached = [], False

    def get_matrix(self):
        if not self.is_cached:
            self.scales.append(float(self.weight.sum()))
            self.is_cached = True
        return self.weight * self.scales[0]


class CountingLayer(CachingLayer):
    request_count = 0

    def get_matrix(self):
        self.request_count += 1
        return self.weight


class PreallocatedBuffer(CachingLayer):
    def __init__(self):
        super().__init__()
        self.register_buffer("matrix", torch.zeros(4, 4), persistent=False)
        self.is_cached = False

    def get_matrix(self):
        if not self.is_cached:
            self.matrix.copy_(self.weight * 2)
            self.is_cached = True
        return self.matrix


class ComputedByEval(CachingLayer):
    def train(self, mode=True):
        self.matrix = None if mode else self.weight * 2
        return super().train(mode)

    def get_matrix(self):
        return self.matrix


class CachedProperty(CachingLayer):
    @functools.cached_property
    def matrix(self):
        return self.weight * 2

    def get_matrix(self):
        return self.matrix


class CachedMethod(CachingLayer):
    @functools.cache  # noqa: B019
    def get_matrix(self):
        return self.weight * 2


def compute_matrix(layer):
    return layer.weight * 2


class DecoratedCache(CachingLayer):
    get_matrix = torch.no_grad()(functools.lru_cache(compute_matrix))


class PropertyCache(CachingLayer):
    matrix = property(functools.lru_cache(compute_matrix))

    def get_matrix(self):
        return self.matrix


class InstanceCache(CachingLayer):
    def __init__(self):
        super().__init__()
        self.get_matrix = functools.lru_cache(lambda: self.weight * 2)


class FloatDictionary(CachingLayer):
    def __init__(self):
        super().__init__()
        self.scales = {}

    def get_matrix(self):
        if "cpu" not in self.scales:
            self.scales["cpu"] = float(self.weight.sum())
        return self.weight * self.scales["cpu"]


class UnflaggedBuffer(CachingLayer):
    def __init__(self):
        super().__init__()
        self.register_buffer("matrix", torch.zeros(4, 4), persistent=False)

    def get_matrix(self):
        return self.matrix if self.matrix.any() else self.matrix.copy_(self.weight * 2)


class OffsetTable(CachingLayer):
    """`table` belongs to the key `offset`, and depends on no weight."""

    def __init__(self):
        super().__init__()
        self.offset, self.table = torch.tensor(0), torch.arange(4).sin()

    def forward(self, inputs, offset=0):
        if self.offset != offset:
            self.offset.fill_(offset)
            self.table.copy_(torch.arange(offset, offset + 4).sin())
        return (inputs + self.table) @ self.weight


class ClonedMask(CachingLayer):
    """A server sets `mask`."""

    def __init__(self):
        super().__init__()
        self.mask = torch.zeros(4, dtype=torch.bool)

    def get_matrix(self):
        mask = self.mask
        if mask.any():
            mask = mask.clone()
            mask[0] = False
        return self.weight.masked_fill(mask, 0)


class EditedMask(ClonedMask):
    def get_matrix(self):
        if self.mask.any():
            self.mask[0] = False
        return self.weight.masked_fill(self.mask, 0)


class BufferedLayer(CachingLayer):
    """A server sets `scale`, and `history` outlives a request."""

    def __init__(self):
        super().__init__()
        self.scale, self.history = torch.ones(()), torch.zeros(4)

    def get_matrix(self):
        if self.history is not None and self.history.shape[0] == 4:
            self.history[0] = 1
        return self.weight * self.scale if self.scale > 0 else self.weight


class GrowingTable(CachingLayer):
    def __init__(self):
        super().__init__()
        self.compute_table(2)

    def compute_table(self, length):
        self.table = torch.arange(length)

    def get_matrix(self):
        if len(self.table) < 4:
            self.compute_table(4)
        return self.weight * self.table


class RecordingLayer(CachingLayer):
    def get_matrix(self):
        self.last_matrix = matrix = self.weight * 2
        return matrix


class KeyedByCounter(CachingLayer):
    def __init__(self):
        super().__init__()
        self.compute_matrix = functools.cache(lambda _: self.weight * 2)

    def get_matrix(self):
        return self.compute_matrix(self.weight._version)


@pytest.mark.parametrize(
    ("module_type", "is_warm"),
    [
        (LazyAttribute, False),
        (LazyBuffer, False),
        (NestedContainers, False),
        (CachedScale, False),
        (CachedArray, False),
        (CachedObject, False),
        (CachedPartial, False),
        (DecoratedMethod, False),
        (FlaggedList, False),
        (FloatProperty, True),
        (ComputedName, False),
        (FloatDictionary, False),
        (PreallocatedBuffer, False),
        (ComputedByEval, True),
        (CachedProperty, True),
        (CachedMethod, True),
        (KeyedByCounter, True),
        (DecoratedCache, True),
        (PropertyCache, True),
        (InstanceCache, True),
        (GrowingTable, True),
        (CountingLayer, True),
        (RecordingLayer, True),
        pytest.param(
            UnflaggedBuffer,
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the cache looks like a scratch buffer"
            ),
        ),
    ],
)
def test_a_module_with_a_cache_equals_a_fresh_load(create_module_pool, module_type, is_warm):
    check_updates(create_module_pool(module_type), lambda model: model(INPUTS), is_warm=is_warm)


def test_an_update_keeps_the_tensors_that_are_no_caches(create_module_pool):
    pool = create_module_pool(BufferedLayer)
    model = pool.load_model()
    with pool.follow_model(model) as follower:
        with follower.hold_version():
            model.scale.fill_(2)
            model(INPUTS)
        pool.push_delta(follower)
    assert (model.scale, model.history[0]) == (2, 1)


def test_an_update_keeps_a_key_tensor_consistent_with_its_value(create_module_pool):
    pool = create_module_pool(OffsetTable)
    model = pool.load_model()
    with pool.follow_model(model) as follower:
        with follower.hold_version():
            model(INPUTS, offset=5)
        pool.push_delta(follower)
        with follower.hold_version():
            assert torch.equal(model(INPUTS), pool.load_model()(INPUTS))


@pytest.mark.parametrize("module_type", [ClonedMask, EditedMask])
def test_an_update_keeps_a_mask_that_the_server_has_set(create_module_pool, module_type):
    pool = create_module_pool(module_type)
    model = pool.load_model()
    with pool.follow_model(model) as follower:
        with follower.hold_version():
            model.mask[2] = True
            model(INPUTS)
        pool.push_delta(follower)
    assert model.mask.tolist() == [False, False, True, False]


@pytest.mark.parametrize(
    "module_type",
    [LazyAttribute, LazyBuffer, NestedContainers, CachedScale, FlaggedList, FloatDictionary],
)
def test_refuses_a_cache_from_before_the_first_follower(create_module_pool, module_type):
    pool = create_module_pool(module_type)
    warm_model, model = pool.load_model(), pool.load_model()
    warm_model(INPUTS)
    with pytest.raises(mergemesh.InvalidInputError, match="before the first request"):
        pool.follow_model(warm_model)
    for _ in range(2):
        with pool.follow_model(model) as follower, follower.hold_version():
            assert torch.equal(model(INPUTS), pool.load_model()(INPUTS))
        pool.push_delta()


class ModeCache(torch.nn.Linear):
    """`train()` clears the cache, or with `is_rebuilt` computes it again."""

    def __init__(self, is_rebuilt):
        super().__init__(4, 4)
        self.is_rebuilt, self.matrix = is_rebuilt, None

    def train(self, mode=True):
        self.matrix = self.weight * 2 if self.is_rebuilt and not mode else None
        return super().train(mode)

    def forward(self, inputs):
        if self.matrix is None:
            self.matrix = self.weight * 2
        return inputs @ self.matrix


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_accepts_an_earlier_cache_that_train_resets(create_module_pool, is_rebuilt):
    pool = create_module_pool(lambda: ModeCache(is_rebuilt))
    check_updates(pool, lambda model: model(INPUTS), is_warm=True)


@pytest.mark.filterwarnings("ignore:.*deprecated")
@pytest.mark.parametrize("layer_type", [torch.nn.LSTM, torch.nn.GRU, torch.nn.LSTMCell])
def test_refuses_a_quantized_recurrent_layer(create_module_pool, layer_type):
    pool = create_module_pool(lambda: torch.nn.Sequential(torch.nn.Linear(4, 4), layer_type(4, 4)))
    model = torch.ao.quantization.quantize_dynamic(pool.load_model(), {layer_type})
    with pytest.raises(mergemesh.InvalidInputError, match="quantized"):
        pool.follow_model(model)


@pytest.mark.parametrize(
    "module_type",
    [
        functools.partial(torch.nn.Linear, 4, 4),
        CountingLayer,
        LazyAttribute,
        LazyBuffer,
        NestedContainers,
        CachedScale,
    ],
)
def test_an_update_keeps_the_attributes_that_a_server_sets(create_module_pool, module_type):
    pool = create_module_pool(module_type)
    model = pool.load_model()
    model.top_k, model.stop_words = 1, []
    with pool.follow_model(model) as follower:
        model.temperature, model.top_k = 0.5, 2
        model.stop_words.append("end")
        with follower.hold_version():
            model(INPUTS)
        pool.push_delta(follower)
    assert (model.temperature, model.top_k, model.stop_words) == (0.5, 2, ["end"])


def test_a_recurrent_and_a_scripted_module_equal_a_fresh_load(create_module_pool):
    def create_module():
        return torch.nn.Sequential(torch.jit.script(torch.nn.Linear(4, 4)), torch.nn.LSTM(4, 4))

    check_updates(create_module_pool(create_module), lambda it: it(INPUTS)[0], is_warm=True)


def test_discards_the_casts_of_autocast_in_each_thread(create_module_pool):
    pool = create_module_pool(lambda: torch.nn.Linear(4, 4))
    model = pool.load_model()
    with (
        pool.follow_model(model) as follower,
        ThreadPoolExecutor(1, initializer=torch.autocast("cpu").__enter__) as executor,
        torch.autocast("cpu"),
    ):

        def run_request():
            with follower.hold_version():
                return model(INPUTS)

        for _ in range(2):
            pool.push_delta(follower)
            outputs = run_request(), executor.submit(run_request).result()
            expected = pool.load_model()(INPUTS)
            assert [torch.equal(output, expected) for output in outputs] == [True, True]


def freeze_module(module):
    return torch.jit.freeze(torch.jit.script(module))


def tie_transposed_weight(model):
    model[1].weight = torch.nn.Parameter(model[0].weight.t())
    return model


def tie_weight_row(model):
    model[1].bias = torch.nn.Parameter(model[0].weight[3])
    return model


class MergingLayer(torch.nn.Linear):
    def train(self, mode=True):
        self.weight.data += -1 if mode else 1
        return super().train(mode)


def replace_first_layer(model, layer):
    model[0] = layer
    return model


def create_layers():
    return torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Linear(4, 4))


@pytest.mark.parametrize(
    ("convert_model", "message"),
    [
        (freeze_module, "freeze has made constants of its tensors"),
        (lambda it: replace_first_layer(it, freeze_module(it[0])), "made constants of 0"),
        (lambda _: torch.nn.Identity(), "none of the pool's tensors"),
        (tie_transposed_weight, "1.weight shares memory with 0.weight"),
        (tie_weight_row, "1.bias shares memory with 0.weight"),
        (lambda it: replace_first_layer(it, MergingLayer(4, 4).eval()), r"\(\) changes 0.weight"),
    ],
)
def test_refuses_a_model_that_would_compute_other_values(
    create_module_pool, convert_model, message
):
    pool = create_module_pool(create_layers)
    model = convert_model(pool.load_model())
    state = copy.deepcopy(model.state_dict())
    with pytest.raises(mergemesh.InvalidInputError, match=message):
        pool.follow_model(model)
    torch.testing.assert_close(model.state_dict(), state, rtol=0, atol=0)


def test_accepts_views_that_interleave(create_module_pool):
    def create_module():
        model, storage = create_layers(), torch.randn(4, 8)
        for index, layer in enumerate(model):
            layer.weight = torch.nn.Parameter(storage[:, index::2])
        return model

    check_updates(create_module_pool(create_module), lambda it: it(INPUTS), is_warm=False)


def test_refuses_the_freezing_of_inductor(create_module_pool):
    from torch._inductor import config

    pool = create_module_pool(create_layers)
    expect_refusal = functools.partial(pytest.raises, mergemesh.InvalidInputError, match="freezing")
    with pool.follow_model(pool.load_model()) as follower, config.patch(freezing=True):
        with expect_refusal(), follower.hold_version():
            pass
        with expect_refusal():
            pool.follow_model(pool.load_model())


class SelfScalingLayer(CachingLayer):
    is_scaled = False

    def get_matrix(self):
        if not self.is_scaled:
            self.weight.mul_(2)
            self.is_scaled = True
        return self.weight


def test_keeps_the_version_of_a_model_that_has_transformed_its_tensor(create_module_pool):
    pool = create_module_pool(SelfScalingLayer)
    model = pool.load_model()
    with pool.follow_model(model) as follower:
        with follower.hold_version() as version:
            expected = model(INPUTS)
        with pytest.raises(mergemesh.InvalidInputError, match=r"weight was changed .* is_scaled"):
            pool.push_delta(follower)
        with follower.hold_version() as last_version:
            assert last_version == version
            assert torch.equal(model(INPUTS), expected)


def test_an_update_discards_the_prefix_cache_of_generate_batch(create_pool, tmp_path_factory):
    base = tmp_path_factory.mktemp("base")
    config = transformers.LlamaConfig(vocab_size=64, num_attention_heads=2, **SIZES)
    transformers.LlamaForCausalLM(config).save_pretrained(base)
    pool = create_pool(base, transformers.AutoModelForCausalLM.from_pretrained)
    model = pool.load_model()
    with pool.follow_model(model) as follower:
        with follower.hold_version():
            model.generate_batch(
                [list(range(3, 30))],
                transformers.GenerationConfig(max_new_tokens=2, eos_token_id=-1, pad_token_id=0),
                transformers.ContinuousBatchingConfig(num_blocks=8, max_batch_tokens=64),
                persistent_manager=True,
                progress_bar=False,
            )
        assert hasattr(model, "_cached_continuous_batching_manager")
        pool.push_delta(follower)
        assert not hasattr(model, "_cached_continuous_batching_manager")


@pytest.mark.parametrize("session_count", [1, 2])
def test_a_running_batching_manager_continues_with_the_next_version(
    create_pool, tmp_path_factory, session_count
):
    base = tmp_path_factory.mktemp("base")
    config = transformers.LlamaConfig(vocab_size=64, num_attention_heads=2, **SIZES)
    transformers.LlamaForCausalLM(config).save_pretrained(base)
    pool = create_pool(base, transformers.AutoModelForCausalLM.from_pretrained)

    def start_session(model):
        return model.continuous_batching_context_manager(
            transformers.GenerationConfig(max_new_tokens=2, eos_token_id=-1, pad_token_id=0),
            continuous_batching_config=transformers.ContinuousBatchingConfig(
                num_blocks=16, max_batch_tokens=64, page_size=8, return_logprobs=True
            ),
            persistent_manager=True,
        )

    def compute_logprobs(manager):
        manager.add_request(list(range(3, 30)))
        return manager.get_result(timeout=TIMEOUT_SECONDS).logprobs

    model = pool.load_model()
    with pool.follow_model(model) as follower:
        for index in range(session_count):
            with start_session(model) as manager:
                with follower.hold_version():
                    compute_logprobs(manager)
                if index == session_count - 1:
                    pool.push_delta(follower)
                    assert manager.is_running()
                    with follower.hold_version():
                        actual = compute_logprobs(manager)
    with start_session(pool.load_model()) as manager:
        assert actual == compute_logprobs(manager)
