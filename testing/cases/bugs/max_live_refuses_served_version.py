"""`--max-live` refuses the pin and the promotion of a version that was served within that limit.

Promise: governance.md: `--max-live` limits the live contributions of one team (W25).
Trigger: with `--max-live 1`, team a pushes A and replaces it with B. Team b pushes A to its slot, and later replaces it.
A third team pins and promotes the version with B and A, in which each team had one contribution.
Expected: both succeed, as in release 3e43869e.
With the bug: both give `forbidden`, since A counts for its first pusher: "team a would have 2 live contributions".
Control: team b pushes C instead of A.
"""

from write_semantics import *


def check_named_version(cluster, is_control):
    cluster.run_checked("admin", "pool", "policy", POOL, "--max-live", "1")
    for team, name in [("a", "A"), ("a", "B"), ("b", "C" if is_control else "A")]:
        cluster.push_checked(team, name, "--slot", "run", "--wait", "fleet")
    digest = cluster.run_checked("serving", "pull", POOL, "--output", cluster.directory / "model")["set_digest"]
    cluster.push_checked("b", "D", "--slot", "run", "--wait", "fleet")
    error_count = 0
    for command, name in [("pin", "evaluated"), ("promote", "production")]:
        status, result = cluster.run_command("serving", command, POOL, name, "--version", digest)
        print(f"{command}: {result['error']['message'] if status else 'succeeded'}")
        assert status == 0 or "max-live" in result["error"]["message"], result
        error_count += status != 0
    return error_count > 0


run_case(check_named_version, __doc__)
