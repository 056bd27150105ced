"""Extends the helper modules with slot pushes to the marker pool `sum`, rate limits between regions and exit statuses."""

import traceback

from encoded_inputs import *


class SlotCluster(EncodedCluster):
    """Node `i` is in region `i % region_count`. `bulk_size` is the element count of deltas with `index % 3 == 2`."""

    def __init__(self, node_count, bulk_size=70_000, **options):
        TENSOR_SIZES["bulk"] = bulk_size
        super().__init__(node_count, width=8, **options)
        self.block_pairs([])

    def write_delta(self, index):
        path = self.directory / f"delta-{index}.safetensors"
        if not path.exists():
            path.write_bytes(encode_tensors(create_delta(index)))
        return path

    def push_file(self, node, index, *flags, token=None):
        """Pushes delta `index` with the command line, and returns the JSON result."""
        return self.run_checked([node], "push", "sum", self.write_delta(index), *flags, token=token)

    def get_digest(self, node):
        response = self.send_request(node, "GET", "/v1/pools/sum/version")
        return response.body["set_digest"] if response.status == 200 else response.code

    def get_version_markers(self, node, version, token=None):
        response = self.send_request(node, "GET", f"/v1/pools/sum/model?version={version}", token=token, timeout=40)
        return sorted(read_markers(response.body)) if response.status == 200 else response.code

    def record_markers(self, nodes, duration, stop_condition=lambda markers: False):
        """Polls `latest`, and returns the changes as (seconds, node, markers) until `stop_condition` holds for one."""
        start_time, changes, previous = get_time(), [], {}
        while get_time() < start_time + duration:
            for node in nodes:
                markers = self.get_markers(node)
                if previous.get(node) != markers:
                    previous[node] = markers
                    changes.append((round(get_time() - start_time, 1), node, markers))
                    if stop_condition(markers):
                        return changes
            time.sleep(0.25)
        return changes

    def limit_links(self, groups, rate_mbit, burst_size=65536):
        """Gives each (sources, destinations) pair of `groups` one shared rate limit, with a queue of 100 ms."""
        commands = ["qdisc add dev lo root handle 1: htb"]
        for class_index, (sources, destinations) in enumerate(groups, 1):
            commands.append(
                f"class add dev lo parent 1: classid 1:{class_index} htb rate {rate_mbit}mbit burst {burst_size} quantum 65536"
            )
            commands.append(
                f"qdisc add dev lo parent 1:{class_index} bfifo limit {max(int(rate_mbit * 12500), 140_000)}"
            )
            commands += [
                f"filter add dev lo parent 1: protocol ip u32 match ip src 127.0.1.{source + 1} "
                f"match ip dst 127.0.1.{destination + 1} flowid 1:{class_index}"
                for source in sources
                for destination in destinations
                if source != destination
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)

    def get_metric(self, node, name):
        """Returns the sum of the samples of metric `name`."""
        lines = self.send_request(node, "GET", "/metrics").body.decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split()[0] == name)


def set_ethernet_mtu():
    """Gives the loopback interface of the private network namespace the packet size of a real link."""
    subprocess.run("ip link set lo mtu 1500 gso_max_size 8000".split(), check=True)


def run_case(description, find_faults):
    """Exits with status 1 if `find_faults(is_control)` returns messages, 0 if it returns none and 2 if it raises."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    enter_network_namespace()
    try:
        faults = find_faults(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"FAULT: {fault}" for fault in faults) or "OK")
    sys.exit(1 if faults else 0)


def write_adapter(directory, seed, module_names, shape, rank):
    """Writes a LoRA adapter for the weights of `module_names` to the new `directory`, and returns that."""
    generator, factors = np.random.default_rng(seed), {}
    for name in module_names:
        factors[f"base_model.model.{name}.lora_A.weight"] = generator.standard_normal(
            (rank, shape[1]), "f4"
        ) * np.float32(0.01)
        factors[f"base_model.model.{name}.lora_B.weight"] = generator.standard_normal(
            (shape[0], rank), "f4"
        ) * np.float32(0.01)
    directory.mkdir()
    config = {"peft_type": "LORA", "r": rank, "lora_alpha": rank, "target_modules": ["up_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(config))
    (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
    return directory


def create_dense_file(seed, module_names, shape, scale):
    """Returns a safetensors file with a Gaussian F32 weight for each of `module_names`."""
    generator = np.random.default_rng(seed)
    return serialize_canonical(
        {f"{name}.weight": generator.standard_normal(shape, "f4") * np.float32(scale) for name in module_names}
    )
