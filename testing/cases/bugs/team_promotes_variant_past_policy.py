"""A team ships a variant that the policy and an admin's deactivation forbid, with only its own token.

Promise: with `--require-stage` only admins activate, `--max-weight` keeps one team from dominating the merge, and only an
admin undoes an admin's deactivation (governance.md, "Govern a pool", promises 43 and 60).
Trigger: the policy has `--require-stage --max-weight 2`. An admin has deactivated the team's A, and its B is staged and
not reviewed. The team pulls `--with A,B --weight B=100`, and promotes that digest to its channel `production`.
Expected: the pull or the promotion gets `forbidden`, as the activations do.
With the bug: the promotion exits with 0, and every node serves A, and B with weight 100, in `production`.
Control: the team tries the same changes only with `activate`, and promotes `latest`.
"""

from workflow_support import *


def check_promotion(cluster, is_control):
    cluster.push_checked("other", "Z")
    cluster.push_checked("research", "A", *WAIT_FLEET)
    cluster.run_checked("research", "promote", POOL, "production")
    cluster.run_checked("admin", "pool", "policy", POOL, "--require-stage", "--max-weight", "2")
    cluster.run_checked("admin", "deactivate", POOL, cluster.ids["A"], *WAIT_FLEET)
    cluster.run_checked("admin", "promote", POOL, "production", "--without", cluster.ids["A"])
    cluster.push_checked("research", "B", "--stage", *WAIT_FLEET)
    for name in "AB":
        status, result = cluster.run_command("research", "activate", POOL, cluster.ids[name])
        assert status == 1 and result["error"]["code"] == "forbidden", f"activation of {name} gave {result}"
    flags = (
        ()
        if is_control
        else ("--with", f"{cluster.ids['A']},{cluster.ids['B']}", "--weight", f"{cluster.ids['B']}=100")
    )
    status, result = cluster.run_command("research", "pull", POOL, *flags, "--output", cluster.directory / "variant")
    if status == 0:
        status, result = cluster.run_command(
            "research", "promote", POOL, "production", "--version", result["set_digest"]
        )
    time.sleep(2)
    served = [cluster.get_marker_values(version="production", node=node) for node in cluster.nodes]
    print(f"promotion: {describe_status(status, result)}; production at each node: {served}, expected only Z")
    return any(values != {"Z": 1.0} for values in served)


run_workflow_case(check_promotion, __doc__)
