"""Behind nginx with its default buffering, `pull --follow` keeps a retracted contribution and `watch` prints nothing.

Promise: patches.md ("`--follow` keeps the output at `latest` or at a channel").
Trigger: nginx has only `proxy_pass` and the `X-Forwarded-Prefix` of checkpoints.md. A contribution is retracted.
Expected: the output loses the contribution within UPDATE_TIMEOUT seconds.
With the bug: nginx buffers the event stream, whose response lacks `X-Accel-Buffering: no`.
`--control` sets `proxy_buffering off`.
"""

from follower_support import *

UPDATE_TIMEOUT = int(os.environ.get("UPDATE_TIMEOUT", 60))
PROXY_URL = "http://127.0.3.1:8000/mesh"
PROXY_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_body_temp_path body; proxy_temp_path proxy; proxy_set_header X-Forwarded-Prefix /mesh;
    server { listen 127.0.3.1:8000; location /mesh/ { proxy_pass %s/; %s } }
}
"""


def run_test(is_control):
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster, contextlib.ExitStack() as stack:
        config_path = cluster.directory / "nginx.conf"
        config_path.write_text(PROXY_CONFIG % (get_url(0), "proxy_buffering off;" * is_control))
        stack.callback(subprocess.Popen(["nginx", "-p", cluster.directory, "-e", "nginx.log", "-c", config_path]).kill)
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 0), "--wait", "fleet")
        pull_output(cluster, PROXY_URL)
        follower = start_command(cluster, [PROXY_URL], "pull", "sum", "--output", get_output_path(cluster), "--follow")
        watcher = start_command(cluster, [PROXY_URL], "watch", "sum")
        stack.callback(follower.kill)
        stack.callback(watcher.kill)
        time.sleep(3)
        run_successfully(cluster, [0], "retract", "sum", pushed["contribution_id"], "--wait", "fleet")
        is_updated = wait_until(lambda: read_output_markers(cluster) == [], UPDATE_TIMEOUT)
        for name, process in [("follower", follower), ("watch", watcher)]:
            process.terminate()
            print(f"stdout and stderr of {name}: {process.communicate()}")
        return [] if is_updated else [f"the output has the retracted contribution after {UPDATE_TIMEOUT} s"]


run_script(run_test)
