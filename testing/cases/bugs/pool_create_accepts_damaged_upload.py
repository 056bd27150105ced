"""`pool create` succeeds with a base that was damaged in transit, and the pool serves the wrong weight for good.

Promise: merge-spec.md: the empty set gives the base's data. `pool create --base` names that base, which can never
change. The same damage of a push or a pull is detected.
Trigger: a proxy between the client and the node flips one bit of the base's data, on a connection without TLS.
Expected: the command fails, or retries and creates the pool from the file's bytes.
With the bug: status 0 without a warning, and every node serves a model that differs from the file.
Control: the proxy changes nothing.
"""

from client_support import *

DAMAGED_TENSOR_OFFSET = 100_003


class FlippingProxy(TcpProxy):
    """Flips one bit in the first request that contains `pattern`."""

    def __init__(self, node, pattern):
        self.pattern = pattern
        super().__init__(node)

    def forward_connection(self, client):
        def copy_bytes(source, destination, is_request):
            with contextlib.suppress(OSError):
                while data := bytearray(source.recv(1 << 16)):
                    if is_request and self.pattern and (index := data.find(self.pattern)) >= 0:
                        data[index] ^= 0x40
                        self.pattern = None
                    destination.sendall(data)
                destination.shutdown(socket.SHUT_WR)

        with client, socket.create_connection((f"127.0.2.{self.node + 1}", HTTP_PORT)) as server:
            thread = threading.Thread(target=copy_bytes, args=(server, client, False), daemon=True)
            thread.start()
            copy_bytes(client, server, True)
            thread.join()


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base, path = create_base(), cluster.directory / "base.safetensors"
        path.write_bytes(encode_tensors(base))
        pattern = base["bulk"].tobytes()[DAMAGED_TENSOR_OFFSET : DAMAGED_TENSOR_OFFSET + 8]
        proxy = FlippingProxy(0, None if is_control else pattern)
        result = run_command(cluster, [proxy.url], "pool", "create", "chat", "--base", path, "--strategy", "average")
        print(describe_result(result), result.stderr)
        assert proxy.pattern is None, "the proxy has not seen the pattern"
        if result.status != 0:
            return []
        assert wait_until(lambda: cluster.send_request(1, "GET", "/v1/pools/chat/model").status == 200), "no model"
        model = cluster.send_request(1, "GET", "/v1/pools/chat/model").body
        served = np.frombuffer(model, "<f4", base["bulk"].size, 8 + struct.unpack_from("<Q", model)[0])
        indexes = np.flatnonzero(served != base["bulk"])
        return [f"element {index} is served as {served[index]}, but is {base['bulk'][index]}" for index in indexes]


run_script(run_test)
