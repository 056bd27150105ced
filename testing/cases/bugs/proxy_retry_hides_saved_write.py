"""Behind nginx, `retract` reports `refused`, which means that nothing changed, although the retraction is saved and
published.

Promises: a write answered with 503 never takes effect; `UnavailableError`: nothing was changed.
Trigger: nginx balances over 3 nodes as docs/reference/fleet.md describes, and otherwise has its defaults. The entry node
dies after its commit and before its response arrives. nginx then repeats the DELETE at the next node, which has the
retraction but only one peer. The control gives the client the nodes' URLs instead.
Expected: status 3 with `outcome_unknown`, as in the control.
With the bug: status 1 with `refused`, and the contribution has left the model for good.
"""

from client_support import *

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log error.log; events {}
http {
    access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    upstream nodes { server %s; server 127.0.2.2:7480 backup; server 127.0.2.3:7480 backup; }
    server {
        listen 127.0.3.2:8080; client_max_body_size 0;
        location / { proxy_pass http://nodes; proxy_http_version 1.1; proxy_buffering off; proxy_request_buffering off; }
    }
}
"""


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        contribution_id = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]

        def kill_before_response(request_line, _):
            if request_line.startswith(b"DELETE"):
                cluster.kill_nodes([0])
                return False

        entry_url = TcpProxy(0, on_response=kill_before_response).url
        (cluster.directory / "nginx.conf").write_text(NGINX_CONFIG % entry_url.removeprefix("http://"))
        nginx = subprocess.Popen(["nginx", "-p", cluster.directory, "-e", "error.log", "-c", "nginx.conf"])
        try:
            assert wait_until(lambda: run_command(cluster, ["http://127.0.3.2:8080"], "status").status == 0, 10)
            urls = [entry_url, 1, 2] if is_control else ["http://127.0.3.2:8080"]
            result = run_command(cluster, urls, "retract", "sum", contribution_id, "--retry-timeout", "5s")
        finally:
            nginx.kill()
        markers = cluster.get_markers(1)
        print(f"retract: {describe_result(result)}; node 1 serves {markers}")
        return [f"retract gave {result.code}, and took effect"] if result.status == 1 and markers == [] else []


run_script(run_test)
