"""A cluster with disk faults, an HTTP proxy and a record of each node's exit status, for tests of retries and
recovery. Needs root.
"""

import fcntl
import http.server
import traceback

import cluster as cluster_module
from encoded_inputs import *

FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
PROXY_NODE = 99


def run_check(check_function):
    """Exits with 1 if `check_function(is_control)` returns True, with 0 if it returns False, and with 2 if it raises."""
    namespace = os.readlink("/proc/self/ns/mnt")
    if os.environ.setdefault("CHECK_PARENT_MOUNT_NAMESPACE", namespace) == namespace:
        os.execvp("unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv])
    enter_network_namespace()
    try:
        has_violation = check_function("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("VIOLATION" if has_violation else "no violation")
    sys.exit(int(bool(has_violation)))


class RecoveryCluster(EncodedCluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.child_processes = []

    def __exit__(self, *exception):
        for process in self.child_processes:
            process.kill()
            process.wait()
        super().__exit__(*exception)

    def start_release(self, nodes, binary):
        cluster_module.BINARY = binary
        try:
            self.start_nodes(nodes)
        finally:
            cluster_module.BINARY = BINARY

    def record_exit(self, node, status, is_expected):
        line = f"{Path(sys.argv[0]).name} node={node} status={status} expected={is_expected}"
        if not is_expected:
            line += f" stderr={self.read_log(node)[-1000:]!r}"
            print("unexpected exit:", line)
        with open(os.environ.get("CHECK_EXIT_LOG", os.devnull), "a") as file:
            print(line, file=file)

    def kill_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in set(nodes) & set(self.processes):
            process = self.processes.pop(node)
            is_running = process.poll() is None
            process.send_signal(signal_number)
            self.record_exit(node, process.wait(), is_running)

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text()

    def mount_disk(self, node, size_mib=96, file_system="ext4"):
        directory, image_path = self.get_data_directory(node), self.directory / f"disk-{node}.img"
        directory.mkdir()
        subprocess.run(["truncate", "-s", f"{size_mib}M", image_path], check=True)
        subprocess.run(
            [f"mkfs.{file_system}", "-q", *["-b", "4096"] * (file_system == "ext4"), image_path],
            check=True,
            capture_output=True,
        )
        subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
        self.mount_points.append(directory)

    def shut_down_file_system(self, node):
        """Discards what is not durable. Later operations on the file system fail with EIO."""
        descriptor = os.open(self.get_data_directory(node), os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def remount_disk(self, node):
        subprocess.run(["umount", self.get_data_directory(node)], check=True)
        subprocess.run(
            ["mount", "-o", "loop", self.directory / f"disk-{node}.img", self.get_data_directory(node)], check=True
        )

    def inject_fault(self, node, system_calls, fault, paths=()):
        """Attaches strace to `node`, and returns its process. Terminating that process ends the fault."""
        process_id = self.processes[node].pid
        command = [
            "strace",
            "-f",
            "-qq",
            "-o",
            self.directory / f"strace-{node}.log",
            "-p",
            str(process_id),
            "-e",
            f"trace={system_calls}",
            "-e",
            f"inject={system_calls}:{fault}",
            *(f"--trace-path={path}" for path in paths),
        ]
        self.child_processes.append(subprocess.Popen(command))
        is_attached = lambda: all(
            "TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status")
        )
        assert wait_until(is_attached, 10), f"strace did not attach to node {node}"
        return self.child_processes[-1]

    def start_client(self, nodes, *arguments, token=None):
        urls = ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in nodes)
        environment = {**os.environ, "MERGEMESH_URL": urls, "MERGEMESH_TOKEN": token or self.token}
        command = [BINARY, "--json", *map(str, arguments)]
        self.child_processes.append(
            subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        )
        return self.child_processes[-1]

    def write_delta(self, index):
        path = self.directory / f"delta-{index}.safetensors"
        path.write_bytes(encode_tensors(create_delta(index)))
        return path

    def push_marker(self, node, index, *flags, token=None):
        return self.run_checked([node], "push", "sum", self.write_delta(index), *flags, token=token)["contribution_id"]

    def get_digest(self, node, pool="sum"):
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/version")
        return response.body["set_digest"] if response.status == 200 else response.code


def start_proxy(target_node, intercept):
    """Serves the address of PROXY_NODE. `intercept(method, path, forward)` returns `forward()`, or None to close the connection."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def relay_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            method, path, headers = self.command, self.path, dict(self.headers)

            def forward():
                connection = http.client.HTTPConnection(f"127.0.2.{target_node + 1}", HTTP_PORT, timeout=60)
                connection.request(method, path, body, headers)
                return connection.getresponse()

            self.close_connection = True
            if response := intercept(method, path, forward):
                lines = [
                    f"{name}: {value}\r\n"
                    for name, value in response.headers.items()
                    if name.lower() not in ("transfer-encoding", "connection")
                ]
                try:
                    self.wfile.write(
                        f"HTTP/1.1 {response.status} {response.reason}\r\n{''.join(lines)}Connection: close\r\n\r\n".encode()
                    )
                    while chunk := response.read1():
                        self.wfile.write(chunk)
                except (OSError, http.client.HTTPException):
                    pass

        do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = relay_request

    server = http.server.ThreadingHTTPServer((f"127.0.2.{PROXY_NODE + 1}", HTTP_PORT), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server
