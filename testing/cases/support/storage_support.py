"""A cluster whose data directories are separate file systems, with disk-full and power-loss faults. Needs root."""

import fcntl
import traceback

from encoded_inputs import *

MIB = 1 << 20
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2


def enter_namespaces():
    """Executes this script again in new mount and network namespaces."""
    namespace = os.readlink("/proc/self/ns/mnt")
    if os.environ.setdefault("CHECK_PARENT_MOUNT_NAMESPACE", namespace) == namespace:
        os.execvp("unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv])
    enter_network_namespace()


def run_check(check_function):
    """Exits with 1 if `check_function(is_control)` returns True, with 0 if it returns False, and with 2 if it raises."""
    enter_namespaces()
    try:
        has_violation = check_function("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("VIOLATION" if has_violation else "no violation")
    sys.exit(int(has_violation))


def create_random_tensors(seed, element_counts, scale=0.01, stride=1):
    """Returns a safetensors file of Gaussian F32 tensors, in which every `stride`-th element is nonzero."""
    generator = np.random.default_rng(seed)
    tensors = {name: np.zeros(count, "f4") for name, count in element_counts.items()}
    for values in tensors.values():
        values[::stride] = generator.standard_normal(values[::stride].size, "f4") * np.float32(scale)
    return encode_tensors(tensors)


class DiskCluster(EncodedCluster):
    def __exit__(self, *exception):
        self.kill_nodes(self.nodes)
        self.mount_points = [path for path in self.mount_points if os.path.ismount(path)]
        super().__exit__(*exception)

    def get_image_path(self, node):
        return self.directory / f"disk-{node}.img"

    def mount_disk(self, node, file_system, size_mib):
        """Mounts a new tmpfs, ext4 or XFS file system with default options as the data directory of `node`."""
        directory, image_path = self.get_data_directory(node), self.get_image_path(node)
        directory.mkdir()
        self.mount_points.append(directory)
        if file_system == "tmpfs":
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=0700", "tmpfs", directory], check=True
            )
            return
        subprocess.run(["truncate", "-s", f"{size_mib}M", image_path], check=True)
        options = ["-b", "4096", "-m", "0"] if file_system == "ext4" else []
        subprocess.run([f"mkfs.{file_system}", "-q", *options, image_path], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)

    def cut_power(self, nodes):
        """Shuts the file systems of `nodes` down without a flush, kills the nodes and mounts the file systems again."""
        self.signal_nodes(nodes, signal.SIGSTOP)
        for node in nodes:
            descriptor = os.open(self.get_data_directory(node), os.O_RDONLY)
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
            os.close(descriptor)
        self.kill_nodes(nodes)
        self.remount_disks(nodes)

    def remount_disks(self, nodes):
        for node in nodes:
            subprocess.run(["umount", self.get_data_directory(node)], check=True)
            subprocess.run(
                ["mount", "-o", "loop", self.get_image_path(node), self.get_data_directory(node)], check=True
            )

    def get_free_size(self, node):
        statistics = os.statvfs(self.get_data_directory(node))
        return statistics.f_bavail * statistics.f_frsize if statistics.f_bavail < 1 << 62 else 0

    def fill_disk(self, node, free_size):
        """Extends a file beside the node's files until at most `free_size` bytes are free, or no block can be allocated."""
        with open(self.get_data_directory(node) / "filler", "ab") as file:
            step_size = 1 << 40
            while (step_size := min(step_size, self.get_free_size(node) - free_size) // 4096 * 4096) > 0:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step_size)
                except OSError:
                    step_size //= 2

    def list_holders(self, payload_hash, nodes=None):
        nodes = self.nodes if nodes is None else nodes
        return [node for node in nodes if self.send_request(node, "HEAD", f"/v1/payloads/{payload_hash}").status == 200]

    def get_digest(self, node, pool):
        """Returns the served set digest, or the error code."""
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/version")
        return response.body["set_digest"] if response.status == 200 else response.code

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text()
