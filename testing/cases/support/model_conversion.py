"""A three-node cluster, small trainable models and comparisons, for scripts that test input conversion."""

import json
import os
import sys
import traceback
import warnings

from cluster import BINARY, HTTP_PORT, Cluster, enter_network_namespace

os.environ.setdefault("OMP_NUM_THREADS", "2")
os.environ.update(
    HF_HUB_OFFLINE="1",
    HF_HUB_DISABLE_PROGRESS_BARS="1",
    TRANSFORMERS_VERBOSITY="error",
    DIFFUSERS_VERBOSITY="error",
    MERGEMESH_BINARY=BINARY,
)
warnings.simplefilter("ignore")

IS_CONTROL = "--control" in sys.argv
VOCABULARY_SIZE = 512
MAX_RELATIVE_ERROR = 0.01


class Refusal(Exception):
    """A command exited with status 1."""


class Fleet:
    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.directory / "work"
        self.directory.mkdir()
        os.environ["MERGEMESH_CACHE_DIR"] = str(self.directory / "cache")
        os.chdir(self.directory)
        self.tokens = {None: cluster.token}

    def get_token(self, team):
        if team not in self.tokens:
            self.tokens[team] = self.cluster.create_token(team, "write")
        return self.tokens[team]

    def run_command(self, *arguments, team=None, node=0):
        """Returns the JSON result of a client command. Raises Refusal for exit status 1."""
        result = self.cluster.run_client([node], *arguments, "--json", token=self.get_token(team))
        if result.returncode == 1:
            raise Refusal(json.loads(result.stdout)["error"]["message"])
        assert result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
        return json.loads(result.stdout)

    def run_setup(self, *arguments, **options):
        """Like run_command, for a command whose refusal is a set-up failure."""
        try:
            return self.run_command(*arguments, **options)
        except Refusal as refusal:
            raise AssertionError(f"{arguments} failed: {refusal}") from None

    def create_pool(self, base, *recipe_flags, pool="pool"):
        self.run_setup("pool", "create", pool, "--base", base, *(recipe_flags or ["--strategy", "average"]))

    def push_input(self, path, *flags, team="team-a", node=0, pool="pool"):
        result = self.run_command("push", pool, path, *flags, "--wait", "fleet", team=team, node=node)
        print(f"push {path} {' '.join(flags)}: exit status 0, conversion {json.dumps(result['conversion'])[:400]}")
        return result

    def pull_model(self, output, *flags, node=0, pool="pool"):
        self.run_setup("pull", pool, "--output", output, *flags, node=node)
        return output

    def wait_for_contribution(self, contribution_id):
        response = self.cluster.send_request(0, "GET", f"/v1/pools/pool/model?includes={contribution_id}")
        assert response.status == 200, response[:3]

    def create_client(self, team="team-a"):
        """Returns a client of the Python package, which must be importable."""
        import mergemesh

        return mergemesh.Client(f"http://127.0.2.1:{HTTP_PORT}", self.get_token(team))


def run_script(check_promise, is_refusal_allowed=True):
    """Calls check_promise(fleet). Exits 0 if it returns true or an allowed refusal occurs, 1 if not, and 2 on an error."""
    enter_network_namespace()
    try:
        with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_ready(cluster.nodes)
            try:
                is_correct = check_promise(Fleet(cluster))
            except Exception as error:
                if not isinstance(error, Refusal) and type(error).__name__ not in (
                    "InvalidInputError",
                    "ConflictError",
                ):
                    raise
                assert not IS_CONTROL, f"the control's input was refused: {error}"
                print(f"refused: {error}")
                is_correct = is_refusal_allowed
            finally:
                os.chdir("/")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_correct else "FAIL")
    sys.exit(0 if is_correct else 1)


def create_llama(seed=0, **settings):
    import torch
    from transformers import LlamaConfig, LlamaForCausalLM

    torch.manual_seed(seed)
    defaults = dict(
        vocab_size=VOCABULARY_SIZE,
        hidden_size=128,
        intermediate_size=256,
        num_hidden_layers=2,
        num_attention_heads=4,
        tie_word_embeddings=False,
    )
    return LlamaForCausalLM(LlamaConfig(**defaults | settings))


def load_causal_model(path, **options):
    from transformers import AutoModelForCausalLM

    return AutoModelForCausalLM.from_pretrained(path, **options)


def create_batch(seed, length=32):
    import torch

    token_ids = torch.randint(3, VOCABULARY_SIZE, (4, length), generator=torch.Generator().manual_seed(seed))
    return {"input_ids": token_ids, "labels": token_ids}


def train_model(model, batch, step_count=10, learning_rate=1e-3):
    import torch

    optimizer = torch.optim.Adam([value for value in model.parameters() if value.requires_grad], lr=learning_rate)
    model.train()
    for _ in range(step_count):
        optimizer.zero_grad()
        model(**batch).loss.backward()
        optimizer.step()
    return model.eval()


def compute_logits(model, batch):
    import torch

    with torch.no_grad():
        return model.eval()(**batch).logits.double()


def compute_loss(model, batch):
    import torch

    with torch.no_grad():
        return model.eval()(**batch).loss.item()


def compare_outputs(base, expected, actual, subject="logits"):
    """Returns whether `actual` equals `expected`, within 1% of the difference between `expected` and `base`."""
    relative_error = ((actual - expected).norm() / (expected - base).norm()).item()
    print(f"{subject}: |actual - expected| / |expected - base| = {relative_error:.3g}")
    return relative_error <= MAX_RELATIVE_ERROR


def compare_models(base, expected, actual, batch):
    losses = [f"{compute_loss(model, batch):.3f}" for model in (base, expected, actual)]
    print("loss of the base {}, of the expected model {}, of the served model {}".format(*losses))
    return compare_outputs(*(compute_logits(model, batch) for model in (base, expected, actual)))


def flatten_weights(model):
    import torch

    return torch.cat([value.double().flatten() for _, value in sorted(model.state_dict().items())])


def perturb_parameters(model, scale=0.004, seed=1):
    """Adds Gaussian noise to the trainable parameters, in place of a training run."""
    import torch

    generator = torch.Generator().manual_seed(seed)
    with torch.no_grad():
        for value in (value for value in model.parameters() if value.requires_grad):
            value.add_(torch.randn(value.shape, generator=generator).to(value.dtype) * scale)
    return model.eval()


def create_sentence_encoder():
    """Returns a sentence-transformers Transformer module with a hidden size of 64 and one token for each letter."""
    import torch
    from sentence_transformers.sentence_transformer.modules import Transformer
    from transformers import BertConfig, BertModel, BertTokenizer

    torch.manual_seed(0)
    tokens = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", *"abcdefgh"]
    BertTokenizer({token: index for index, token in enumerate(tokens)}).save_pretrained("encoder")
    config = BertConfig(
        vocab_size=len(tokens), hidden_size=64, intermediate_size=128, num_hidden_layers=2, num_attention_heads=4
    )
    BertModel(config).save_pretrained("encoder")
    return Transformer("encoder")


def check_retraction_survival(
    fleet,
    push_continuation,
    dtype="float32",
    step_count=10,
    learning_rate=1e-4,
    recipe_flags=(),
    pull_node=0,
    is_retracted_first=False,
):
    """Returns whether team-a's delta has left the model after its retraction.

    team-a and team-b push checkpoints. team-c trains from the pulled merge for `step_count` steps, and saves
    `continuation`. `push_continuation(fleet)` pushes it. Then team-a and team-b retract, so only team-c's training
    should remain. With `is_retracted_first`, they retract before that push.
    """
    import torch

    dtype = getattr(torch, dtype)
    load_model = lambda path: load_causal_model(path).float()
    create_llama().to(dtype).save_pretrained("base")
    fleet.create_pool("base", *recipe_flags)
    ids = {}
    for seed, team in enumerate(["team-a", "team-b"]):
        train_model(load_model("base"), create_batch(seed), 10, 1e-4).to(dtype).save_pretrained(team)
        ids[team] = fleet.run_setup("push", "pool", team, "--checkpoint", "--wait", "fleet", team=team)[
            "contribution_id"
        ]
    fleet.pull_model("parent", node=pull_node)
    train_model(load_model("parent"), create_batch(2), step_count, learning_rate).to(dtype).save_pretrained(
        "continuation"
    )
    if not is_retracted_first:
        push_continuation(fleet)
    for team, contribution_id in ids.items():
        fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team=team)
    if is_retracted_first:
        push_continuation(fleet)
    paths = "base", "parent", "continuation", fleet.pull_model("merged")
    base, parent, continuation, actual = (flatten_weights(load_causal_model(path)) for path in paths)
    retracted, surplus = parent - base, actual - base - (continuation - parent)
    coefficient = (surplus @ retracted / retracted.square().sum()).item()
    print(f"coefficient of the retracted merge in the served model: {coefficient:.3f}")
    return abs(coefficient) < 0.1


def declare_parent(directory):
    """Returns the --parent for an input that has no mark, and was trained from the version now in `directory`."""
    with open(f"{directory}/config.json") as file:
        return f"{directory}@{json.load(file)['_mergemesh_version']}"


def push_continuation(fleet):
    """Pushes the directory `continuation` through node 0. Only the control passes --parent."""
    fleet.push_input(
        "continuation", "--checkpoint", "--slot", "round-2", *["--parent", "parent"] * IS_CONTROL, team="team-c"
    )


def save_untied_t5(directory, has_embedding_copies=False):
    """Saves a small T5 v1.1 in the form of flan-t5: its own lm_head, and tie_word_embeddings=false."""
    import torch
    from safetensors.torch import save_file
    from transformers import T5Config, T5ForConditionalGeneration

    torch.manual_seed(0)
    settings = dict(
        model_type="t5",
        architectures=["T5ForConditionalGeneration"],
        vocab_size=VOCABULARY_SIZE,
        d_model=64,
        d_ff=128,
        d_kv=16,
        num_layers=2,
        num_heads=4,
        decoder_start_token_id=0,
        pad_token_id=0,
        dropout_rate=0.0,
        feed_forward_proj="gated-gelu",
        is_encoder_decoder=True,
        tie_word_embeddings=False,
    )
    os.mkdir(directory)
    with open(f"{directory}/config.json", "w") as file:
        json.dump(settings, file)
    tensors = T5ForConditionalGeneration(T5Config.from_pretrained(directory)).state_dict()
    tensors = {
        name: value.clone() for name, value in tensors.items() if has_embedding_copies or "embed_tokens" not in name
    }
    tensors["lm_head.weight"] = 0.1 * torch.randn(VOCABULARY_SIZE, 64)
    save_file(tensors, f"{directory}/model.safetensors", {"format": "pt"})
