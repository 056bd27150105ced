"""A team that fills a version's keys makes the evaluator's failing score `too_large`, and promotes the version.

Promise: a policy's `--require` keeps a failing version out of a channel (promise 66), and audit.md: "If another team has
set a key, that value stays, and the new one is listed as `KEY!TEAM`".
Trigger: the policy requires `accuracy>=0.9`. `research` annotates its version with `accuracy=0.99` and 1,023 other keys.
The team `evaluation` then annotates it with `accuracy=0.2`, and `research` promotes it.
Expected: the failing score is stored, and the promotion is `forbidden`, as in release 3e43869e.
With the bug: the evaluator gets `too_large`, since its qualified key would be the 1,025th, and the promotion succeeds.
Control: `research` writes 1,022 other keys.
"""

from write_semantics import *


def check_score(cluster, is_control):
    cluster.run_checked("admin", "pool", "policy", POOL, "--require", "accuracy>=0.9")
    cluster.push_checked("research", "A", "--wait", "fleet")
    pairs = [f"task-{index}=1" for index in range(1023 - is_control)]
    cluster.run_checked("research", "annotate", POOL, "latest", "accuracy=0.99", *pairs)
    status, result = cluster.run_command("evaluation", "annotate", POOL, "latest", "accuracy=0.2")
    print("evaluator's score:", result["error"] if status else "stored")
    status, result = cluster.run_command("research", "promote", POOL, "production")
    print("promotion:", result["error"] if status else "succeeded")
    return status == 0


run_case(check_score, __doc__)
