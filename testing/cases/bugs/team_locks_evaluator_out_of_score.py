"""A team sets a required score first, so the evaluator's failing score is refused, and the team promotes the version.

Promise: a policy's `--require` keeps a failing version out of a channel (promise 66), and an evaluator with a `write`
token scores each version (audit.md, "Evaluating each version"), which works in release 3e43869e.
Trigger: the policy requires `accuracy>=0.9`. `research` annotates its version with 0.99. The team `evaluation` then
annotates it with `accuracy=0.2 loss=7`, and `research` promotes it.
Expected: the failing score is stored, and the promotion is `forbidden`.
With the bug: the evaluator gets `forbidden`, neither of its keys nor an audit entry is stored, and the promotion succeeds.
Control: `research` does not annotate.
"""

from workflow_support import *


def check_score(cluster, is_control):
    cluster.run_checked("admin", "pool", "policy", POOL, "--require", "accuracy>=0.9")
    cluster.push_checked("research", "A", *WAIT_FLEET)
    if not is_control:
        cluster.run_checked("research", "annotate", POOL, "latest", "accuracy=0.99")
    annotation = cluster.run_command("evaluation", "annotate", POOL, "latest", "accuracy=0.2", "loss=7")
    promotion = cluster.run_command("research", "promote", POOL, "production")
    print(f"evaluator's score: {describe_status(*annotation)}\npromotion: {describe_status(*promotion)}")
    return promotion[0] == 0


run_workflow_case(check_score, __doc__)
