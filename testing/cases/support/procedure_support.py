"""Extends the helper module `operations` with backups, key rotations and the checkpoints of training runs."""

from operations import *


class BackupCluster(OperatedCluster):
    def __init__(self, node_count, **options):
        super().__init__(node_count, **options)
        self.backup_location = self.directory / "backup"

    def build_backup_command(self, node, *flags):
        return [BINARY, "backup", "create", self.backup_location, "--data-dir", self.get_data_directory(node), *flags]

    def create_backup(self, node, *flags):
        """Returns the error code, or None after a success, and the JSON result."""
        return self.run_command([node], *self.build_backup_command(node, *flags)[1:])

    def create_checked_backup(self, node, *flags):
        code, result = self.create_backup(node, *flags)
        assert code is None, f"`backup create` from node {node} failed: {result}"
        return result

    def restore_backup(self, node, *flags):
        data_directory = self.get_data_directory(node)
        return self.run_checked([node], "backup", "restore", self.backup_location, "--data-dir", data_directory, *flags)

    def destroy_all_disks(self):
        self.kill_nodes(self.nodes)
        for node in self.nodes:
            self.wipe_node(node)

    def recover_from_backup(self, nodes):
        """Performs "Every disk is lost" of docs/operations/recover.md."""
        self.destroy_all_disks()
        self.flags_by_node.clear()
        self.restore_backup(nodes[0])
        self.start_nodes(nodes)
        self.wait_until_ready(nodes, 60)

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text()

    def generate_key(self):
        """Returns the content of a new key file."""
        path = Path(tempfile.mkdtemp(dir=self.directory)) / "new.key"
        subprocess.run([BINARY, "keygen", "--output", path], check=True, capture_output=True)
        return path.read_text()

    def install_keys(self, *keys):
        """Performs `install_keys` of docs/operations/manage-keys.md, and waits until each node logs the result."""
        count_reloads = lambda node: self.read_log(node).count("the keys and the certificate")
        reload_counts = {node: count_reloads(node) for node in self.processes}
        self.key_path.write_text("".join(keys))
        self.signal_nodes(self.nodes, signal.SIGHUP)
        is_reloaded = wait_until(lambda: all(count_reloads(node) > count for node, count in reload_counts.items()))
        assert is_reloaded, "a node has not logged the result of SIGHUP within 30 s"


class RunCluster(BackupCluster):
    def __init__(self, node_count, **options):
        super().__init__(node_count, **options)
        self.generator, self.run_tensors = np.random.default_rng(7), {}

    def write_checkpoint(self, run_name, start_tensors=None):
        """Advances the run by one step, and returns the checkpoint's directory."""
        if run_name not in self.run_tensors:
            tensors, scale = dict(start_tensors or self.inputs.base), 2e-3
        else:
            tensors, scale = self.run_tensors[run_name], 5e-5
        for name in LAYER_NAMES:
            noise = self.generator.standard_normal(tensors[name].shape, "f4") * np.float32(scale)
            tensors[name] = round_to_bf16(widen_to_f32(tensors[name]) + noise)
        self.run_tensors[run_name] = tensors
        path = Path(tempfile.mkdtemp(dir=self.inputs.directory))
        (path / "model.safetensors").write_bytes(serialize_canonical(tensors))
        return path

    def push_step(self, nodes, slot, *flags, pool="chat", token=None):
        path = self.write_checkpoint((pool, slot))
        result = self.run_checked(nodes, "push", pool, path, "--checkpoint", "--slot", slot, *flags, token=token)
        shutil.rmtree(path)
        return result
