"""A push cannot fail over to a healthy node in a distant region while the local node still answers /healthz.

Promise: docs/reference/cli.md: a command tries the URLs in order, and leaves only a silent node. Rerunning is the remedy
for status 3.
Trigger: the client has two URLs. The local node is cut off from the fleet, and refuses writes. The other is healthy
and uses TLS, behind a relay with a round trip of 280 ms and 2 MB/s for each connection. The delta has 60 MB.
Expected: status 0, through the distant node.
With the bug: each upload is abandoned after 1 s with "no answer to a health check", since a check on a new
connection takes three round trips and the limit is 750 ms. The command ends with status 3 after the retry timeout,
and so does its rerun.
Control: the client has only the distant URL, behind the same relay.
"""

import queue

from client_support import *

ROUND_TRIP_TIME, BYTES_PER_SECOND = 0.28, 2_000_000
DISTANT_NODE = 4


def copy_with_delay(source, destination, start_time):
    """Forwards each piece half a round trip after its arrival, or after `start_time` if that is later."""
    pieces = queue.Queue(64)

    def send_pieces():
        while entry := pieces.get():
            time.sleep(max(0, entry[0] - get_time()))
            with contextlib.suppress(OSError):
                destination.sendall(entry[1])
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send_pieces, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            pieces.put((max(get_time(), start_time) + ROUND_TRIP_TIME / 2, data))
            time.sleep(len(data) / BYTES_PER_SECOND)
    pieces.put(None)


def start_relay():
    listener = socket.create_server(("127.0.3.1", 0))

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection((f"127.0.2.{DISTANT_NODE + 1}", HTTP_PORT))
            # The TCP handshake takes one round trip.
            for source, destination, delay in ((client, server, ROUND_TRIP_TIME), (server, client, 0)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=copy_with_delay, args=(source, destination, get_time() + delay), daemon=True
                ).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"https://127.0.3.1:{listener.getsockname()[1]}"


def run_test(is_control):
    with Cluster(5) as cluster:
        certificate_path, key_path = cluster.directory / "tls.crt", cluster.directory / "tls.key"
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=node",
                "-keyout",
                key_path,
                "-out",
                certificate_path,
                "-addext",
                f"subjectAltName=IP:127.0.3.1,IP:127.0.2.{DISTANT_NODE + 1}",
                "-addext",
                "basicConstraints=critical,CA:FALSE",
            ],
            check=True,
            capture_output=True,
        )
        os.environ["MERGEMESH_CA_FILE"] = str(certificate_path)
        start_cluster(cluster, cluster.nodes[:DISTANT_NODE])
        cluster.node_flags += ["--tls-cert", certificate_path, "--tls-key", key_path]
        cluster.start_nodes([DISTANT_NODE])
        generator, base_path, delta_path = (
            np.random.default_rng(0),
            cluster.directory / "base.safetensors",
            cluster.directory / "delta.safetensors",
        )
        base_path.write_bytes(encode_tensors({"large": generator.standard_normal(15_000_000, "f4")}))
        delta_path.write_bytes(
            encode_tensors({"large": generator.standard_normal(15_000_000, "f4") * np.float32(0.01)})
        )
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_path, "--strategy", "average")
        for node in (0, f"https://127.0.2.{DISTANT_NODE + 1}:{HTTP_PORT}"):
            assert wait_until(
                lambda: run_command(cluster, [node], "pull", "chat", "--output", base_path).status == 0
            ), f"{node} does not serve"
        cluster.isolate_nodes([0])
        time.sleep(10)
        urls = [0] * (not is_control) + [start_relay()]
        for _ in range(2):
            result = run_command(cluster, urls, "push", "chat", delta_path)
            print("push:", describe_result(result))
            if result.status == 0:
                return []
        return ["the push failed twice, although the second URL is healthy"]


run_script(run_test)
