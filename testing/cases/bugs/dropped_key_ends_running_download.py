"""Step 3 of a rotation closes the running downloads of the old key's tokens, although they are promised to complete.

Promise: keys.md: "A download in progress completes".
Trigger: the three documented steps, while a client with a token of the old key downloads a model. There is no fault.
Expected: the client receives `Content-Length` bytes.
With the bug: the connection closes at step 3.
Control (--control): step 3 is left out.
"""

from procedure_support import *


def check_download(is_control):
    with RunCluster(3, width=2048) as cluster:
        cluster.start_with_pool()
        old_key, new_key = cluster.key_path.read_text(), cluster.generate_key()
        cluster.install_keys(old_key, new_key)
        cluster.install_keys(new_key, old_key)
        response = cluster.open_request(0, "GET", "/v1/pools/chat/model")
        assert response.status == 200, f"the download has status {response.status}"
        expected_size, received_size = int(response.headers["Content-Length"]), len(response.read(1 << 20))
        if not is_control:
            cluster.install_keys(new_key)
        time.sleep(1)
        while chunk := response.read1(1 << 20):
            received_size += len(chunk)
        return [f"received {received_size} of {expected_size} bytes"] * (received_size != expected_size)


run_case(check_download)
