"""A pin whose name is a timestamp cannot be the target of a rollback, a promotion or a fork.

Promise: `VERSION` is `latest`, a pin, a channel or a digest (cli.md). "Dates and short Git hashes are ordinary
names" (journal/bugs/pin-shadows-prefix-of-other-node.md). The release accepts these commands.
Trigger: `pin` accepts the name that `date +%Y%m%d%H%M` prints. No digest starts with it.
Expected: the writes take the pin, or `pin` refuses the name.
With the bug: each gives `conflict`, although the command that created the pin has not warned.
Control: the name has a hyphen.
"""

from slot_support import *


def find_faults(is_control):
    name = "20270108-1930" if is_control else "202701081930"
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--wait", "fleet")
        if cluster.run_command([0], "pin", "sum", name)[0] == "invalid_request":
            return []
        assert cluster.get_version_markers(0, name) == [1], "the pin is not served"
        cluster.push_file(0, 2, "--wait", "fleet")
        commands = [
            ("promote", "sum", "stable", "--version", name),
            ("pool", "fork", "sum", "trial", "--version", name),
            ("rollback", "sum", name),
        ]
        results = [(command, *cluster.run_command([0], *command)) for command in commands]
        return [f"{' '.join(command)} gives {result}" for command, code, result in results if code]


run_case(__doc__, find_faults)
