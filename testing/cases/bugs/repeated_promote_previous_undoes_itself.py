"""`promote --previous` exits with status 3 after a lost response, and the documented remedy moves the channel to the
bad version again.

Promise: after status 3, rerunning the command is the remedy; retries are safe.
Trigger: a proxy forwards the promotion and closes the connection instead of returning the response. The command is
run again while its status is 3, as cli.md says. Control: the proxy returns the response.
Expected: the channel has the previous version, or the command refuses to run without a guard.
With the bug: the second run exits with status 0, and the channel has the bad version. Only the text of the first
error advises otherwise.
"""

import http.server

from slot_support import *

PROXY_NODE = 99


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    drops_write_responses = False

    def forward_request(self):
        connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT)
        connection.request(
            self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers)
        )
        response = connection.getresponse()
        body = response.read()
        if self.command == "GET" or not self.drops_write_responses:
            self.send_response_only(response.status)
            [self.send_header(name, value) for name, value in response.getheaders()]
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_POST = forward_request


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        for index in (1, 3):
            cluster.push_file(0, index, "--slot", "math", "--wait", "fleet")
            cluster.run_checked([0], "promote", "sum", "production")
        proxy = http.server.ThreadingHTTPServer((f"127.0.2.{PROXY_NODE + 1}", HTTP_PORT), ProxyHandler)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        ProxyHandler.drops_write_responses = not is_control
        run_promotion = lambda: cluster.run_client(
            [PROXY_NODE], "--retry-timeout", "2s", "promote", "sum", "production", "--previous"
        )
        process = run_promotion()
        print(f"first run: status {process.returncode} {process.stderr.strip()}")
        ProxyHandler.drops_write_responses = False
        if process.returncode == 3:
            process = run_promotion()
        markers = cluster.get_version_markers(0, "production")
        return (
            [f"the last run has status 0, and the channel has {markers} instead of [1]"]
            if process.returncode == 0 and markers != [1]
            else []
        )


run_case(__doc__, find_faults)
