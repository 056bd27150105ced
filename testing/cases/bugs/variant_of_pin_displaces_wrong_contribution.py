"""`pull --version PIN --with ID` displaces contributions by their present slots, and not by those of the pin.

Promise: 59, `pull --with` gives the digest and bytes that publishing the set would; versions.md, "The flags apply to
`latest` or to `--version`" and "`--with` displaces the other contribution of its slot"; 29, no version has both deltas.
Trigger: plain use. A run keeps the slots `last` and `best`. The pin has checkpoint 1 in `best` and 2 in `last`.
Checkpoint 2 then becomes `best` too. Checkpoint 3 is staged for `last`, and evaluated on the pin.
Expected: the variant has 1 and 3, as a rollback to the pin and the activation of 3 give.
With the bug: it has 2 and 3. The same request gave 1 and 3 before the push to `best`.
Control: `best` does not change after the pin.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        for index, slot in [(1, "last"), (1, "best"), (2, "last")]:
            cluster.push_file(0, index, "--slot", slot, "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "release")
        staged_id = cluster.push_file(0, 3, "--slot", "last", "--stage", "--wait", "fleet")["contribution_id"]
        before = cluster.get_version_markers(0, f"release&with={staged_id}")
        if not is_control:
            cluster.push_file(0, 2, "--slot", "best", "--wait", "fleet")
        output_path = cluster.directory / "trial.safetensors"
        cluster.run_checked([0], "pull", "sum", "--output", output_path, "--version", "release", "--with", staged_id)
        variant = sorted(read_markers(output_path.read_bytes()))
        cluster.run_checked([0], "rollback", "sum", "release", "--wait", "fleet")
        cluster.run_checked([0], "activate", "sum", staged_id, "--wait", "fleet")
        published = cluster.get_markers(0)
        assert before == published == [1, 3], f"the first variant has {before}, and the published set {published}"
        return [] if variant == published else [f"the variant has the deltas {variant}, expected {published}"]


run_case(__doc__, find_faults)
