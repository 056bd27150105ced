"""Two `promote --expect OLD` commands to different versions both succeed, without any fault and through one node.

Trigger: the commands run at the same time. The control runs them one after the other.
Expected: one gives `conflict`, since the channel moves while it runs and no longer has the version of `--expect`.
With the bug: both exit with status 0, and the channel has only one of the versions. The other is not among its
previous ones.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

ROUND_COUNT = 30


def check_promotions(cluster, is_control):
    digests = []
    for name in "ABC":
        cluster.push_checked("red", name, "--wait", "fleet")
        digests.append(cluster.run_checked("red", "pin", POOL, f"version-{name}")["set_digest"])
    failure_count = 0
    for index in range(ROUND_COUNT):
        channel = f"production-{index}"
        cluster.run_checked("red", "promote", POOL, channel, "--version", digests[0])

        def promote_version(digest):
            return cluster.run_command("red", "promote", POOL, channel, "--version", digest, "--expect", digests[0])[0]

        with ThreadPoolExecutor(1 if is_control else 2) as executor:
            failure_count += list(executor.map(promote_version, digests[1:])) == [0, 0]
    print(f"both commands succeeded in {failure_count} of {ROUND_COUNT} rounds; load average {os.getloadavg()[0]:.0f}")
    return failure_count > 0


run_case(check_promotions, __doc__)
