"""Commands fail immediately if no URL accepts a connection (U28), and Python reports every error as a MergemeshError (U37).

Trigger: Client.follow() with a wrong port, or with https:// for a plaintext node. The control has the right URL.
Expected: an error, a warning or a log record within 20 s. With the bug: it blocks without any output, since the follower
retries forever and the package hides its standard error. Needs the mergemesh package on PYTHONPATH.
"""

import select

from client_support import *

PROGRAM = "import sys, mergemesh; print(next(mergemesh.Client().follow('sum', sys.argv[1])))"


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        violations = []
        for url in [get_url(0)] if is_control else ["http://127.0.2.1:7481", f"https://127.0.2.1:{HTTP_PORT}"]:
            command = [sys.executable, "-c", PROGRAM, cluster.directory / "served"]
            options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "start_new_session": True}
            with subprocess.Popen(command, env=create_environment(cluster, [url]), **options) as process:
                if not select.select([process.stdout], [], [], 20)[0]:
                    violations.append(f"follow() at {url} has reported nothing after 20 s")
                time.sleep(0.5)
                os.killpg(process.pid, signal.SIGKILL)
                print(url, process.stdout.read()[-200:])
        return violations


run_script(run_test)
