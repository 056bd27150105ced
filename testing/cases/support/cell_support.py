"""A cell of nodes that shares the merges of a 128 MiB BF16 model, and the time until its members serve a push."""

import datetime
import re
import statistics
from concurrent.futures import ThreadPoolExecutor

from slot_support import *

POOL = "large"
MODULE_NAMES = [f"model.layers.{index}.mlp.up_proj" for index in range(4)]
SHAPE = (4096, 4096)
LOG_FILTER = "info,mergemesh_node::merger::shared=debug"


def write_bf16_file(path, seed, scale, module_names=MODULE_NAMES):
    """Writes a safetensors file with a Gaussian BF16 weight for each of `module_names`, and returns `path`."""
    generator, header, size = np.random.default_rng(seed), {}, 2 * SHAPE[0] * SHAPE[1]
    names = sorted(f"{name}.weight" for name in module_names)
    for index, name in enumerate(names):
        header[name] = {"dtype": "BF16", "shape": list(SHAPE), "data_offsets": [index * size, (index + 1) * size]}
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    with open(path, "wb") as file:
        file.write(struct.pack("<Q", len(text)) + text)
        for _ in names:
            values = generator.standard_normal(SHAPE, "f4") * np.float32(scale)
            file.write((values.view("<u4") >> 16).astype("<u2").tobytes())
    return path


class Cell(Cluster):
    """`--merge-memory` holds a member's own sums and not those of the whole model, so the nodes choose to share."""

    def __init__(self, node_count=16, merge_memory=300, thread_count=1, get_node_flags=lambda node: []):
        super().__init__(node_count, region_count=1)
        self.merge_memory, self.thread_count, self.get_node_flags = merge_memory, thread_count, get_node_flags
        self.next_seed = 1

    def start_nodes(self, nodes):
        for node in (node for node in nodes if node not in self.processes):
            command = [BINARY, "node", "--data-dir", self.get_data_directory(node), "--cluster-key-file", self.key_path]
            command += [f"--listen=127.0.1.{node + 1}:{PEER_PORT}", f"--http-listen=127.0.2.{node + 1}:{HTTP_PORT}"]
            command += [f"--merge-threads={self.thread_count}", "--io-threads=2", f"--merge-memory={self.merge_memory}"]
            command += [f"--log-level={LOG_FILTER}", *self.get_node_flags(node)]
            command += [f"--seed=127.0.1.{seed + 1}:{PEER_PORT}" for seed in self.nodes[:4] if seed != node]
            with open(self.directory / f"node-{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def run_checked(self, node, *arguments):
        result = self.run_client([node], *arguments, "--json")
        assert result.returncode == 0, f"command {arguments} failed: {result.stderr}"
        return json.loads(result.stdout)

    def create_adapter(self, rank):
        self.next_seed += 1
        return write_adapter(self.directory / f"adapter-{self.next_seed}", self.next_seed, MODULE_NAMES, SHAPE, rank)

    def push_path(self, path, slot, *flags, node=0):
        return self.run_checked(node, "push", POOL, path, "--slot", slot, *flags)["contribution_id"]

    def get_served_set(self, node):
        response = self.send_request(node, "GET", f"/v1/pools/{POOL}/manifest", timeout=8)
        return {it["contribution_id"] for it in response.body["contributions"]} if response.status == 200 else set()

    def wait_until_served(self, nodes, contribution_ids, timeout=120):
        for node in nodes:
            is_served = wait_until(lambda: set(contribution_ids) <= self.get_served_set(node), timeout, 0.05)
            assert is_served, f"node {node} does not serve {contribution_ids} after {timeout} s"

    def measure_push(self, nodes, slot):
        """Returns the seconds from the acknowledgement of a small adapter until all `nodes` serve it."""
        contribution_id = self.push_path(self.create_adapter(2), slot, node=nodes[0])
        start_time = get_time()
        self.wait_until_served(nodes, [contribution_id])
        return get_time() - start_time

    def start_with_pool(self, recipe_flags, live_count, rank, nodes=None):
        """Starts `nodes`, and fills the slots `run-0` and up with `live_count` adapters of `rank`."""
        nodes = self.nodes if nodes is None else nodes
        self.start_nodes(nodes)
        base_path = write_bf16_file(self.directory / "base.safetensors", 0, 0.02)
        self.wait_until_ready(nodes)
        self.run_checked(0, "pool", "create", POOL, "--base", base_path, *recipe_flags)
        self.wait_until_served(nodes, self.fill_slots(live_count, rank), 240)

    def fill_slots(self, slot_count, rank):
        """Pushes a new adapter of `rank` to each of the slots `run-0` and up, and returns their ids."""
        paths = [self.create_adapter(rank) for _ in range(slot_count)]

        def push_adapter(index):
            return self.push_path(paths[index], f"run-{index}", node=index % 4)

        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(push_adapter, range(slot_count)))

    def measure_baseline(self, nodes, push_count=5):
        """Returns the median of `measure_push`, and checks that the last merge of each node was shared."""
        start_time, durations = time.time(), []
        for _ in range(push_count):
            start_time = time.time()
            durations.append(self.measure_push(nodes, "probe"))
            time.sleep(0.5)
        print("seconds for a push without the trigger:", " ".join(f"{it:.2f}" for it in durations), flush=True)
        local_nodes = [node for node in nodes if not self.list_events(node, "finished a shared merge", start_time)]
        assert not local_nodes, f"nodes {local_nodes} merge locally"
        return statistics.median(durations)

    def list_events(self, node, message, start_time, end_time=INFINITY):
        """Returns the Unix time and the text of each log line of `node` that contains `message`."""
        lines = (self.directory / f"node-{node}.log").read_text(errors="replace").splitlines()
        events = [
            (datetime.datetime.fromisoformat(it[:26] + "+00:00").timestamp(), it) for it in lines if message in it
        ]
        return [event for event in events if start_time <= event[0] <= end_time]

    def print_timeline(self, start_time, nodes=None):
        """Prints each node's versions, its count of computed stripes, and the seconds that those took."""
        for node in nodes or self.nodes:
            parts = []
            for event_time, line in self.list_events(node, "Z ", start_time):
                if "starting a shared merge" in line:
                    parts.append(f"[{event_time - start_time:.1f}")
                elif match := re.search(r"fallback_size=([1-9]\d*)", line):
                    parts.append(f"fallback={int(match[1]) >> 20}MiB")
                elif match := re.search(r"published a version.*set_digest=(\w{4})", line):
                    parts.append(f"{match[1]} {event_time - start_time:.1f}]")
            stripes = [
                re.search(r"duration=([\d.]+)(.?)s", it)
                for _, it in self.list_events(node, "computed a stripe", start_time)
            ]
            seconds = sum(float(it[1]) * {"": 1, "m": 1e-3}.get(it[2], 0) for it in stripes)
            print(f"node {node:2}: {len(stripes):3} stripes in {seconds:4.1f} s; {' '.join(parts)}", flush=True)

    def list_published_digests(self, node, start_time):
        lines = self.list_events(node, "published a version", start_time)
        return [re.search(r"set_digest=(\w+)", line)[1] for _, line in lines]


def compare_durations(description, seconds, usual_seconds):
    """Returns a fault if `seconds` exceeds 4 times `usual_seconds` plus the pause of promise 25."""
    message = (
        f"{description} takes {seconds:.2f} s, {seconds / usual_seconds:.1f} times the usual {usual_seconds:.2f} s"
    )
    print(message)
    return [message] * (seconds > 4 * usual_seconds + 1.5)


def measure_write_beside_lagging_member(is_control, description, measure_write):
    """Calls `measure_write(cell, healthy_nodes, large_id)` 3.2 s after a slow member has asked for a set of its own.

    That set lacks the delta `large_id`, and has its predecessor, which only 3 peers retain unless `is_control`.
    """
    slow_node, retaining_nodes = 15, [1, 2, 3]

    def get_node_flags(node):
        if node == slow_node:
            return ["--max-bandwidth=10MB"]
        return [] if is_control or node in retaining_nodes else ["--replaced-retention=0"]

    with Cell(get_node_flags=get_node_flags) as cell:
        healthy_nodes = [node for node in cell.nodes if node != slow_node]
        cell.start_with_pool(["--strategy=ties", "--density=0.5"], live_count=280, rank=2)
        usual_seconds = cell.measure_baseline(healthy_nodes)
        large_path = write_bf16_file(cell.directory / "large.safetensors", 1, 0.001)

        start_time = time.time()
        large_id = cell.push_path(large_path, "run-0")
        cell.wait_until_served(healthy_nodes, [large_id])
        time.sleep(0.5)
        cell.measure_push(healthy_nodes, "probe")
        jobs = wait_until(lambda: cell.list_events(slow_node, "starting a shared merge", start_time), 10)
        assert jobs, "the slow member started no job"
        time.sleep(max(0, jobs[0][0] + 3.2 - time.time()))
        seconds = measure_write(cell, healthy_nodes, large_id)

        # A fix may cancel that job, so the slow member need not publish its set.
        wait_until(lambda: cell.list_published_digests(slow_node, jobs[0][0]), 30)
        cell.print_timeline(start_time)
        return compare_durations(description, seconds, usual_seconds)
