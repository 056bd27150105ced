"""A promotion within the documented limits exceeds the node's header limit, and is reported as an unknown outcome.

Promise: a promotion takes 64 requirements, with keys of 128 bytes. http-api.md: status 3 means that the write may take
effect, and an error names its cause and has a code.
Trigger: `promote` with 64 `--require` flags whose keys have 80 bytes of non-ASCII text. The client sends them
percent-encoded in the URL, which exceeds 16 KiB. The version meets all of them.
Expected: the promotion succeeds, or is refused at once with status 1 or 2 and the limit.
With the bug: the client repeats the request for its whole retry timeout, and exits with status 3: `outcome_unknown`,
"unexpected response 431 ... EOF while parsing a value".
Control: the keys have 80 bytes of ASCII.
"""

from client_support import *

REQUIREMENT_COUNT = 64


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        keys = [f"{index:02}" + ("scores" if is_control else "\u8a55\u4fa1") * 13 for index in range(REQUIREMENT_COUNT)]
        run_successfully(cluster, [0], "annotate", "sum", "latest", *(f"{key}=1" for key in keys))
        flags = [f"--require={key}>=0.5" for key in keys]
        result = run_command(cluster, [0], "promote", "sum", "production", *flags, "--retry-timeout", "5s")
        print(describe_result(result))
        return ["a request that no node has read is reported as an unknown outcome"] * (result.status == 3)


run_script(run_test)
