"""A BF16 base, LoRA adapter directories and checkpoints whose contribution ids are computed without the product.

Extends the helper module `cluster` with per-node flags, JSON results of the command line and manifest queries.
"""

import ctypes

from blake3 import blake3

from cluster import *

LAYER_NAMES = [
    f"model.layers.{layer}.{module}.weight" for layer in range(2) for module in ("self_attn.q_proj", "mlp.up_proj")
]
DTYPE_ORDER = ["F32", "BF16"]
CLONE_NEWNS = 0x20000


def round_to_bf16(values):
    bits = np.ascontiguousarray(values, "<f4").view("<u4")
    return ((bits + 0x7FFF + ((bits >> 16) & 1)) >> 16).astype("<u2")


def widen_to_f32(values):
    return (values.astype("<u4") << 16).view("<f4") if values.dtype == np.uint16 else values


def serialize_canonical(tensors):
    """Returns the canonical form of docs/reference/merge-spec.md. An array of dtype uint16 is stored as BF16."""
    dtypes = {name: "BF16" if values.dtype == np.uint16 else "F32" for name, values in tensors.items()}
    names, header, offset = sorted(tensors, key=lambda name: (DTYPE_ORDER.index(dtypes[name]), name)), {}, 0
    for name in names:
        header[name] = {
            "data_offsets": [offset, offset + tensors[name].nbytes],
            "dtype": dtypes[name],
            "shape": list(tensors[name].shape),
        }
        offset += tensors[name].nbytes
    text = json.dumps(header, sort_keys=True, separators=(",", ":")).encode()
    text += b" " * (-(8 + len(text)) % 64)
    return b"".join([struct.pack("<Q", len(text)), text, *(tensors[name].tobytes() for name in names)])


def compute_contribution_id(payload_hash, revision=0):
    return blake3(
        b"mergemesh contribution v1\0" + bytes.fromhex(payload_hash) + struct.pack("<I", revision)
    ).hexdigest()


def compute_set_digest(recipe_hash, weights):
    pairs = b"".join(bytes.fromhex(key) + struct.pack("<f", weights[key]) for key in sorted(weights))
    return blake3(b"mergemesh set v1\0" + bytes.fromhex(recipe_hash) + pairs).hexdigest()


class InputFactory:
    """Creates input `index` deterministically. `kind` is adapter, checkpoint, f32_checkpoint or small_delta."""

    def __init__(self, directory, width=384):
        self.directory, generator = Path(directory) / "inputs", np.random.default_rng(0)
        self.directory.mkdir(exist_ok=True)
        shapes = {name: (width if "q_proj" in name else 2 * width + 7, width) for name in LAYER_NAMES}
        shapes |= {"model.norm.weight": (width,), "model.batch_norm.running_var": (width,)}
        self.base = {
            name: round_to_bf16(generator.standard_normal(shape, "f4") * 0.02) for name, shape in shapes.items()
        }
        self.base_path = self.directory / "base"
        self.base_path.mkdir(exist_ok=True)
        (self.base_path / "model.safetensors").write_bytes(serialize_canonical(self.base))
        (self.base_path / "config.json").write_text('{"model_type": "llama", "tie_word_embeddings": false}')
        self.base_hash = blake3(serialize_canonical(self.base)).hexdigest()

    def create_tensors(self, index, kind, layer_names=None):
        """Returns the tensors of the input file and those of its F32 delta."""
        generator, stored, delta = np.random.default_rng(index + 1), {}, {}
        layer_names = (
            layer_names or [name for name in LAYER_NAMES if generator.random() < 0.5] or [LAYER_NAMES[index % 4]]
        )
        if kind == "small_delta":
            delta = {
                name: generator.standard_normal(self.base[name].shape, "f4") * np.float32(1e-3)
                for name in ["model.norm.weight", "model.batch_norm.running_var"][: 1 + index % 2]
            }
            return delta, delta
        for name in layer_names:
            row_count, column_count = self.base[name].shape
            if kind == "adapter":
                left, right = (
                    generator.standard_normal(shape, "f4") * np.float32(0.01)
                    for shape in ((row_count, 2), (2, column_count))
                )
                prefix = "base_model.model." + name.removesuffix(".weight")
                stored |= {f"{prefix}.lora_A.weight": right, f"{prefix}.lora_B.weight": left}
                products = [np.outer(left[:, rank].astype("f8"), right[rank].astype("f8")) for rank in range(2)]
                delta[name] = ((0.0 + products[0] + products[1]) * 2.0).astype("f4")
            else:
                values = widen_to_f32(self.base[name]) + generator.standard_normal(
                    (row_count, column_count), "f4"
                ) * np.float32(1e-3)
                stored[name] = values if kind == "f32_checkpoint" else round_to_bf16(values)
                delta[name] = widen_to_f32(stored[name]) - widen_to_f32(self.base[name]) + np.float32(0)
        return stored, delta

    def write_input(self, index, kind, layer_names=None):
        """Returns the arguments of `push` for this input, the canonical bytes of its delta and its contribution id."""
        stored, delta = self.create_tensors(index, kind, layer_names)
        path = Path(tempfile.mkdtemp(prefix=f"{kind}-{index}-", dir=self.directory))
        if kind == "adapter":
            (path / "adapter_model.safetensors").write_bytes(serialize_canonical(stored))
            modules = [name.removesuffix(".weight") for name in delta]
            config = {"peft_type": "LORA", "r": 2, "lora_alpha": 4, "target_modules": modules, "bias": "none"}
            (path / "adapter_config.json").write_text(json.dumps(config))
        else:
            (path / "model.safetensors").write_bytes(
                serialize_canonical(stored if kind == "small_delta" else self.base | stored)
            )
        canonical = serialize_canonical(delta)
        return (
            [path] + ["--checkpoint"] * ("checkpoint" in kind),
            canonical,
            compute_contribution_id(blake3(canonical).hexdigest()),
        )


class EncodedCluster(Cluster):
    def __init__(self, node_count, width=384, **options):
        super().__init__(node_count, **options)
        self.inputs, self.flags_by_node, self.mount_points = InputFactory(self.directory, width), {}, []
        os.environ["MERGEMESH_CACHE_DIR"] = str(self.directory / "cache")

    def __exit__(self, *exception):
        self.kill_nodes(self.nodes)
        for mount_point in self.mount_points:
            subprocess.run(["umount", mount_point], check=True)
        super().__exit__(*exception)

    def mount_small_disk(self, node, size_mib):
        """Mounts a tmpfs as the data directory of `node`, in a private mount namespace. Call it before any thread starts."""
        if not self.mount_points:
            assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self.get_data_directory(node).mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=0700", "tmpfs", self.get_data_directory(node)],
            check=True,
        )
        self.mount_points.append(self.get_data_directory(node))

    def block_payloads(self, node):
        """Drops the large packets to `node`, so that it receives records but no payload chunk."""
        self.block_pairs([(other, node) for other in self.nodes if other != node], "meta length gt 6000")

    def limit_link(self, node, rate_mbit):
        """Limits the peer traffic to `node`, on the loopback interface of the private network namespace."""
        for command in (
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {rate_mbit}mbit burst 128k quantum 65536",
            f"filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.{node + 1} flowid 1:1",
        ):
            subprocess.run(["tc", *command.split()], check=True)

    def remove_link_limit(self):
        subprocess.run("tc qdisc del dev lo root".split(), check=True)

    def start_nodes(self, nodes):
        common_flags = self.node_flags
        for node in list(nodes):
            self.node_flags = common_flags + self.flags_by_node.get(node, [])
            super().start_nodes([node])
        self.node_flags = common_flags

    def run_command(self, nodes, *arguments, token=None):
        """Returns the error code, or None after a success, and the JSON result."""
        process = self.run_client(nodes, "--json", *arguments, token=token)
        try:
            result = json.loads(process.stdout.strip().splitlines()[-1])
        except (IndexError, ValueError):
            return f"exit_{process.returncode}", {"stderr": process.stderr[-500:]}
        return (result["error"]["code"] if process.returncode else None), result

    def run_checked(self, nodes, *arguments, token=None):
        code, result = self.run_command(nodes, *arguments, token=token)
        assert code is None, f"command {arguments} failed: {result}"
        return result

    def start_with_pool(self, pool="chat", recipe_flags=("--strategy", "task_arithmetic"), nodes=None):
        nodes = self.nodes if nodes is None else nodes
        self.start_nodes(nodes)
        self.wait_until_ready(nodes)
        result = self.run_checked(nodes[:1], "pool", "create", pool, "--base", self.inputs.base_path, *recipe_flags)
        self.wait_for_set(nodes, set(), pool)
        return result

    def push_input(self, nodes, index, kind, *flags, pool="chat", token=None, layer_names=None):
        arguments, _, contribution_id = self.inputs.write_input(index, kind, layer_names)
        result = self.run_checked(nodes, "push", pool, *arguments, *flags, token=token)
        shutil.rmtree(arguments[0])
        assert "--resubmit" in flags or result["contribution_id"] == contribution_id, (
            f"expected id {contribution_id}, got {result}"
        )
        return result

    def get_served_set(self, node, pool="chat"):
        """Returns the contribution ids of the served manifest, or the error code."""
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/manifest", timeout=8)
        return (
            {entry["contribution_id"] for entry in response.body["contributions"]}
            if response.status == 200
            else response.code
        )

    def wait_for_set(self, nodes, expected, pool="chat", timeout=40):
        is_served = wait_until(lambda: all(self.get_served_set(node, pool) == expected for node in nodes), timeout)
        assert is_served, f"expected set {expected}, got {[self.get_served_set(node, pool) for node in nodes]}"

    def list_contributions(self, node, pool="chat"):
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/contributions?limit=10000")
        return (
            {entry["contribution_id"]: entry for entry in response.body["contributions"]}
            if response.status == 200
            else {}
        )

    def list_payload_files(self, node, payload_hash):
        return list((self.get_data_directory(node) / "payloads").glob(payload_hash + ".*"))


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)
