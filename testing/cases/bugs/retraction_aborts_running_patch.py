"""A retraction aborts the running responses with patches, so their followers download the whole model.

Promise 46: a token's running download may continue for 60 s.
Trigger: two readers request the patch to a version, and stall. A contribution of that version is retracted, and a
third reader pulls the next one. Control: nothing is retracted.
Expected: the first reader gets its whole patch. After 60 s, the second one does not, no patch from or to the version is
on the disk, and the node offers none from it.
With the bug: the first response ends within a second of the retraction.
"""

import contextlib

from storage_support import *

ELEMENT_COUNTS = {"weight": 8 * MIB}


def request_patch(cluster, version):
    connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT)
    headers = {
        "Authorization": f"Bearer {cluster.create_token('reader', 'read')}",
        "A-IM": "mergemesh-patch",
        "If-None-Match": f'"{version["model_hash"]}"',
        "X-Reference-Digest": version["set_digest"],
    }
    connection.request("GET", "/v1/pools/lab/model", headers=headers)
    return connection.getresponse()


def is_complete(response):
    with contextlib.suppress(OSError, http.client.HTTPException):
        return bool(response.read())
    return False


def find_faults(is_control):
    with DiskCluster(3) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = create_random_tensors(0, ELEMENT_COUNTS, 1)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", base)

        def get_version(ids):
            cluster.wait_for_set([0], ids, "lab")
            return cluster.send_request(0, "GET", "/v1/pools/lab/version").body

        first_version = get_version(set())
        request_patch(cluster, first_version)
        delta = create_random_tensors(1, ELEMENT_COUNTS)
        contribution_id = cluster.send_write(0, "POST", "/v1/pools/lab/contributions", delta)["contribution_id"]
        gone_version = get_version({contribution_id})
        responses = [request_patch(cluster, first_version) for _ in range(2)]
        assert [response.status for response in responses] == [226, 226]
        if is_control:
            return ["a patch was aborted"] * (not all(map(is_complete, responses)))
        cluster.retract_contribution(0, contribution_id, "lab")
        get_version(set())
        statuses = [request_patch(cluster, gone_version).status]
        time.sleep(3)
        faults = ["the running patch was aborted"] * (not is_complete(responses[0]))
        time.sleep(60)
        faults += ["a patch has continued beyond 60 s"] * is_complete(responses[1])
        faults += [f"{path} remains" for path in cluster.get_data_directory(0).glob("models/patch.*")]
        statuses.append(request_patch(cluster, gone_version).status)
        return faults + [f"requests from the gone version got {statuses}"] * (statuses != [204, 200])


def has_violation(is_control):
    faults = find_faults(is_control)
    print(*faults, sep="\n")
    return bool(faults)


run_check(has_violation)
