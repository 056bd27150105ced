"""Starts a node whose record log gives EIO until the node has given up reading it at that start."""

from recovery_support import *


def restart_with_unreadable_log(cluster, node, command, is_control, names=("records.log", "records.unread-0")):
    """Executes `command` as `node`, and returns the tracer once the node answers HTTP. Terminating it ends the fault."""
    with open(cluster.directory / f"node-{node}.log", "ab") as log:
        process = subprocess.Popen(["sh", "-c", 'kill -STOP $$; exec "$@"', "sh", *command], stdout=log, stderr=log)
    cluster.processes[node] = process
    assert wait_until(lambda: "State:\tT" in Path(f"/proc/{process.pid}/status").read_text()), "the shell is running"
    paths = [cluster.get_data_directory(node) / name for name in names]
    tracer = cluster.inject_fault(node, "read,pread64", "delay_enter=1" if is_control else "error=EIO", paths)
    cluster.signal_nodes([node], signal.SIGCONT)
    is_listening = lambda: cluster.send_request(node, "GET", "/healthz", timeout=2).status == 200
    assert wait_until(is_listening, 60), f"node {node} does not answer /healthz after 60 s"
    return tracer


def end_read_fault(cluster, node, tracer):
    """Returns once `node` has read all its records."""
    tracer.terminate()
    tracer.wait()
    is_read = lambda: (log := cluster.read_log(node)).count("are unreadable") <= log.count("is unread any more")
    assert wait_until(is_read, 60), f"node {node} has unread blocks 60 s after the fault"
