"""A repeated `pin`, which changes nothing, changes the team and the time that `pins` lists.

Promise: the listing names the pin's first team and time, as the audit does.
Trigger: team `first` pins a version, team `second` repeats that, and team `first` repeats it.
Expected: the listing keeps `team` and `pinned_at_ms`, as with release 3e43869e.
With the bug: it names `second`, for which the audit has no entry.
Control (--control): team `first` does not repeat its command.
"""

from operations import *


def check_listing(is_control):
    with OperatedCluster(3) as cluster:
        start_cluster(cluster)
        entries = []
        for team in ["first", "second"] + ["first"] * (not is_control):
            cluster.run_checked([0], "pin", "sum", "release", token=cluster.create_token(team, "write"))
            (pin,) = cluster.run_checked([0], "pins", "sum")["pins"]
            entries.append((pin["team"], pin["pinned_at_ms"]))
        return [f"(team, pinned_at_ms) after each command: {entries}"] * (len(set(entries)) > 1)


run_case(check_listing)
