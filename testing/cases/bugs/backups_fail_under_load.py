"""Backups of a busy fleet fail, or succeed without a file that a pin or a channel needs.

Trigger: `backup create` runs again and again on a slow location, while trainers push chained checkpoints, the retained
payloads are at their limit, an admin pins, promotes, retracts and purges, and nodes are killed. Every fourth run overlaps
another one, which is paused or killed while it holds the location. With --s3 the location is in SeaweedFS behind a link
of 8 Mbit/s, and otherwise a directory whose fsyncs take 0.2 s.
Expected: at least nine in ten runs exit with 0. A fleet that is restored from each serves every live contribution, has
every pin and channel with its bytes, and can roll back to each that has no retracted contribution.
Control (--control): the load ends before the backups start.
"""

import concurrent.futures
import itertools
import socket
import urllib.request

from operations import *

BACKUP_COUNT, TRAINER_COUNT, KEPT_PIN_COUNT = 20, 4, 3
FLEET_NODES, RESTORED_NODES, SOURCE_NODE = [0, 1, 2, 3], [4, 5, 6], 3
S3_PORT, FILER_PORT = 8333, 8888
IS_S3 = "--s3" in sys.argv


class Load:
    def __init__(self, cluster):
        self.cluster, self.stop_event, self.counts = cluster, threading.Event(), collections.Counter()
        self.model_hashes = {}

    def run_write(self, kind, *arguments):
        """A write may fail while its node is killed."""
        code, result = self.cluster.run_command(FLEET_NODES, *arguments)
        self.counts[kind if code is None else f"{kind} ({code})"] += 1
        if kind in ("pin", "promote") and code is None:
            self.model_hashes[result["set_digest"]] = result["model_hash"]

    def push_checkpoints(self, trainer):
        generator, inputs = np.random.default_rng(trainer), self.cluster.inputs
        weights = {name: widen_to_f32(inputs.base[name]).copy() for name in LAYER_NAMES}
        path = inputs.directory / f"trainer-{trainer}.safetensors"
        for step in itertools.count():
            for values in weights.values():
                values += generator.standard_normal(values.shape, "f4") * np.float32(5e-5 if step else 1e-3)
            path.write_bytes(serialize_canonical(inputs.base | {key: round_to_bf16(it) for key, it in weights.items()}))
            self.run_write("push", "push", "chat", path, "--checkpoint", "--force", "--slot", f"run-{trainer}")
            if self.stop_event.wait(generator.uniform(1, 3)):
                return

    def administer_pools(self):
        generator, cluster = random.Random(1), self.cluster
        for index in itertools.count():
            self.run_write("pin", "pin", "chat", f"pin-{index}")
            if index >= KEPT_PIN_COUNT:
                self.run_write("unpin", "unpin", "chat", f"pin-{index - KEPT_PIN_COUNT}")
            self.stop_event.wait(3)
            self.run_write("promote", "promote", "chat", "production")
            served_ids = cluster.get_served_set(0)
            if index % 3 == 2 and isinstance(served_ids, set) and served_ids:
                self.run_write("retract", "retract", "chat", generator.choice(sorted(served_ids)))
            self.run_write("fork", "pool", "fork", "chat", f"fork-{index}")
            if self.stop_event.wait(3):
                return
            self.run_write("purge", "pool", "delete", f"fork-{index}", "--purge")

    def kill_nodes(self):
        generator = random.Random(2)
        while not self.stop_event.wait(generator.uniform(5, 15)):
            node = generator.choice(FLEET_NODES)
            self.cluster.kill_nodes([node])
            self.counts["kill"] += 1
            time.sleep(1)
            self.cluster.start_nodes([node])

    def submit_tasks(self, executor):
        trainers = [executor.submit(self.push_checkpoints, trainer) for trainer in range(TRAINER_COUNT)]
        return [*trainers, executor.submit(self.administer_pools), executor.submit(self.kill_nodes)]


def start_s3_server(directory):
    """Starts SeaweedFS in the private network namespace, and sets the variables of its clients."""
    credentials = [{"accessKey": "test-id", "secretKey": "test-secret"}]
    identity = {"name": "test", "actions": ["Admin", "Read", "List", "Write"], "credentials": credentials}
    directory.mkdir()
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = (
        "weed server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -s3 -s3.config=s3.json "
        "-s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock -master.volumeSizeLimitMB=64 "
        "-volume.max=32 -volume.minFreeSpace=0"
    )
    server = subprocess.Popen(command.split(), cwd=directory, stderr=subprocess.DEVNULL)

    def create_bucket():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            socket.create_connection(("127.0.0.1", S3_PORT)).close()
            return opener.open(urllib.request.Request(f"http://127.0.0.1:{FILER_PORT}/buckets/backups/", method="POST"))
        except OSError:
            return None

    if not wait_until(create_bucket, 60, 0.5):
        server.kill()
        raise AssertionError("SeaweedFS has not started within 60 s")
    os.environ.update(AWS_ENDPOINT=f"http://127.0.0.1:{S3_PORT}", AWS_ALLOW_HTTP="true", NO_PROXY="127.0.0.1")
    os.environ.update(AWS_ACCESS_KEY_ID="test-id", AWS_SECRET_ACCESS_KEY="test-secret")
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 8mbit burst 128k quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {S3_PORT} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *command.split()], check=True)
    return server


def start_backup(cluster, location, node):
    delay = "strace -f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:delay_enter=200000".split()
    command = [BINARY, "backup", "create", location, "--data-dir", cluster.get_data_directory(node)]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen(command if IS_S3 else delay + command, start_new_session=True, **output)


def run_backup(cluster, location, index, counts):
    """Returns whether every run that was not killed has exited with 0."""
    processes, signal_number = [], [signal.SIGSTOP, signal.SIGKILL][index // 4 % 2]
    if index % 4 == 3:
        processes.append(start_backup(cluster, location, 0))
        time.sleep(1)
        os.killpg(processes[0].pid, signal_number)
        counts[signal_number.name] += 1
    processes.append(start_backup(cluster, location, SOURCE_NODE))
    statuses = []
    for process in reversed(processes):
        os.killpg(process.pid, signal.SIGCONT)
        output = process.communicate()[0]
        if process.returncode != -signal.SIGKILL:
            statuses.append(process.returncode)
            counts["failed" if process.returncode else "finished"] += 1
            print(f"backup {index}:", output.strip() if process.returncode else " ".join(output.split()[-8:]))
    return not any(statuses)


def check_restored_fleet(cluster, known_ids, model_hashes, counts):
    """`known_ids` are the contributions that the source node had before the backup. Raises for a violation."""
    cluster.start_nodes(RESTORED_NODES)
    is_ready = wait_until(lambda: all(map(cluster.is_ready, RESTORED_NODES)), 60)
    assert is_ready, f"after 60 s, /readyz gives {[cluster.get_readiness(node) for node in RESTORED_NODES]}"
    node = RESTORED_NODES[0]
    contributions = cluster.list_contributions(node)
    assert known_ids <= contributions.keys(), f"it lacks the contributions {known_ids - contributions.keys()}"
    live_ids = {key for key, entry in contributions.items() if entry["state"] in ("live", "pending")}
    cluster.wait_for_set(RESTORED_NODES, live_ids)

    pins = cluster.run_checked([node], "pins", "chat")["pins"]
    channels = cluster.run_checked([node], "channels", "chat")["channels"]
    digests = [entry["set_digest"] for entry in pins + channels if entry["state"] != "unpinned"]
    for digest in dict.fromkeys(digests + [digest for channel in channels for digest in channel["previous"]]):
        model = cluster.send_request(node, "GET", f"/v1/pools/chat/model?version={digest}")
        assert model.status == 200, f"version {digest} gives {model.code}"
        model_hash = blake3(model.body).hexdigest()
        assert model_hash == model_hashes.get(digest, model_hash), f"version {digest} has other bytes"
        counts["pinned versions"] += 1
        manifest = cluster.send_request(node, "GET", f"/v1/pools/chat/manifest?version={digest}").body
        if all(contributions[entry["contribution_id"]]["state"] != "retracted" for entry in manifest["contributions"]):
            cluster.run_checked([node], "rollback", "chat", digest, "--wait", "fleet")
            served = cluster.send_request(RESTORED_NODES[1], "GET", "/v1/pools/chat/version").body
            assert (served["set_digest"], served["model_hash"]) == (digest, model_hash), f"{digest} gives {served}"
            counts["rollbacks"] += 1


def create_backups(load, location, is_control, counts):
    """Returns each restored directory with the contributions that it must have, and the violations."""
    cluster, restores, violations = load.cluster, [], []
    with concurrent.futures.ThreadPoolExecutor(TRAINER_COUNT + 2) as executor:
        tasks = load.submit_tasks(executor)
        try:
            time.sleep(20)
            if is_control:
                load.stop_event.set()
                concurrent.futures.wait(tasks)
            for index in range(BACKUP_COUNT):
                known_ids = set(cluster.list_contributions(SOURCE_NODE))
                if run_backup(cluster, location, index, counts):
                    path = cluster.directory / f"restored-{index}"
                    code, result = cluster.run_command([0], "backup", "restore", location, "--data-dir", path)
                    violations += [f"backup {index} is not restored: {result}"] * bool(code)
                    restores += [] if code else [(path, known_ids)]
        finally:
            load.stop_event.set()
        for task in tasks:
            task.result()
    log = (cluster.directory / f"node-{SOURCE_NODE}.log").read_text()
    # The name of a chained file has 4 parts.
    chained_count = sum(path.name.count(".") == 3 for path in cluster.directory.glob("restored-*/payloads/*"))
    print(f"load: {dict(load.counts)}; rebases at the source: {log.count('rebasing a payload')}")
    print(f"chained files in the restored backups: {chained_count}")
    assert chained_count or not restores, "no backup has a chained payload"
    return restores, violations


def check_backups(is_control):
    flags, counts = ["--retention-percent", "3"], collections.Counter()
    with OperatedCluster(7, seed_nodes=FLEET_NODES, node_flags=flags) as cluster:
        for node in FLEET_NODES:
            cluster.mount_small_disk(node, 256)
        cluster.start_with_pool(nodes=FLEET_NODES)
        load, server = Load(cluster), start_s3_server(cluster.directory / "s3") if IS_S3 else None
        try:
            location = "s3://backups/fleet" if IS_S3 else cluster.directory / "backup"
            restores, violations = create_backups(load, location, is_control, counts)
        finally:
            if server:
                server.kill()
                server.wait()
        cluster.kill_nodes(FLEET_NODES)
        cluster.seed_nodes, cluster.node_flags = RESTORED_NODES, []
        for path, known_ids in restores:
            path.rename(cluster.get_data_directory(RESTORED_NODES[0]))
            try:
                check_restored_fleet(cluster, known_ids, load.model_hashes, counts)
                counts["restored fleets"] += 1
            except AssertionError as error:
                violations.append(f"{path.name}: {error}")
            cluster.kill_nodes(RESTORED_NODES)
            for node in RESTORED_NODES:
                cluster.wipe_node(node)
        print(f"backups: {dict(counts)}")
        return violations + [f"{counts['failed']} runs have failed"] * (9 * counts["failed"] > counts["finished"])


run_case(check_backups)
