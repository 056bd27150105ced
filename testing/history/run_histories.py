"""Records histories of real fleets under load and faults, and checks them against the promises. See README.md.

Exits with 1 on a violation, and with 2 if a recording fails.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from check_history import check_file

UPGRADE_FAULTS = "split,isolate,one_way,kill,terminate,pause,old_disk,empty_disk,change_release,change_release,change_release,restart_all"
PROFILES = {
    "default": "--nodes 6 --followers 1 --rounds 2 --round-duration 30 --pause 0.5",
    "conflicts": "--nodes 8 --ephemeral 0 --round-duration 60 --pause 2 --pools train --runs 2 --fault-scale 0.4 --faults conflicts,kill,pause,terminate",
    "refusals": "--nodes 5 --ephemeral 0 --round-duration 60 --pools train,solo --followers 1 --fault-scale 0.4 --faults refusals,kill,pause",
    "resumed-runs": "--nodes 5 --ephemeral 0 --rounds 1 --round-duration 120 --pause 2 --pools train --resumed-runs 1 --faults kill,pause,terminate,isolate",
    "read-errors": "--nodes 4 --ephemeral 0 --pools train,solo --followers 1 --node-flags=--scrub-interval=5 --faults read_error,read_error_at_start,kill",
    "full-disks": "--nodes 4 --ephemeral 0 --pools train,solo --followers 1 --disk-mib 320 --node-flags=--retention-percent=50 --faults full_disk,full_disk,kill,isolate",
    "backups": "--nodes 4 --ephemeral 0 --pools train,solo --runs 2 --elements 1048576 --backups 1 --node-flags=--replaced-retention=3 --faults kill,pause,terminate,isolate",
    "delay": "--nodes 8 --ephemeral 2 --regions 4 --delay 1",
    "sixteen": "--nodes 14 --ephemeral 2 --regions 4 --delay 1 --elements 1200128 --sharing true --pause 2 --pools train,mix --node-flags=--memory-limit=160",
    "sequential": "--nodes 6 --rounds 3 --pools solo,train --pause 0.3 --faults kill,terminate,pause,old_disk,empty_disk,clone,restart_all,churn,slow_disk",
    "mixed": f"--nodes 6 --previous 3 --rounds 3 --finalize-round 2 --faults {UPGRADE_FAULTS}",
    "mixed-client-faults": f"--nodes 5 --previous 2 --regions 3 --delay 1 --rounds 3 --finalize-round 2 --client-faults 1 --faults {UPGRADE_FAULTS}",
    "client-faults": "--nodes 5 --client-faults 1 --rounds 3 --pause 0.3 --faults kill,pause,terminate",
    "eviction": "--nodes 5 --rounds 3 --pause 0.6 --retraction-rate 0.2 --node-flags=--replaced-retention=3",
    "sharing": "--nodes 6 --elements 1200128 --sharing true --pause 3 --sample-size 30 --node-flags=--memory-limit=128",
    "large": "--nodes 5 --ephemeral 0 --elements 35000320 --sharing true --pause 3 --pools train --runs 2 --sample-size 12 --node-flags=--memory-limit=256 "
    "--faults split,isolate,one_way,kill,terminate,pause,empty_disk,restart_all",
    "survivor": "--nodes 3 --ephemeral 2 --rounds 3 --pause 0.2 --max-disk-losses 100 --retraction-rate 0.25 --fault-scale 0.2 --faults two_empty_disks,two_empty_disks,kill,restart_all",
    "old-records": "--nodes 5 --rounds 4 --pause 0.5 --filler-records 90000 --faults kill,kill,terminate,restart_all,old_disk,isolate,pause",
    "early-partition": "--nodes 6 --early-partition 1 --round-duration 30 --pause 0.3 --faults split,split,non_transitive,kill,remove,clone,churn",
}
CORE_PROFILES = ["default", "conflicts", "refusals", "resumed-runs", "read-errors", "full-disks", "backups"]


def create_environment() -> dict[str, str]:
    """Appends the repository's support modules and Python client to PYTHONPATH, so that an earlier entry selects another client."""
    root = Path(__file__).resolve().parents[2]
    paths = [os.environ.get("PYTHONPATH"), str(root / "testing/cases/support"), str(root / "python/src")]
    binary = shutil.which(os.environ.get("MERGEMESH_BIN", "mergemesh"))
    if not binary:
        print("MERGEMESH_BIN must name an executable mergemesh", file=sys.stderr)
        sys.exit(2)
    return os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, paths)), "MERGEMESH_BIN": os.path.abspath(binary)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "profiles",
        nargs="*",
        default=CORE_PROFILES,
        metavar="PROFILE",
        help=f"`all`, or some of: {', '.join(PROFILES)}",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="keeps the histories")
    parser.add_argument("--self-test", action="store_true", help="also checks copies with injected defects")
    arguments, is_failed = parser.parse_args(), False
    with tempfile.TemporaryDirectory(prefix="mergemesh-history-") as temporary_directory:
        for profile in PROFILES if arguments.profiles == ["all"] else arguments.profiles:
            path = Path(arguments.output_directory or temporary_directory) / f"{profile}-{arguments.seed}.jsonl"
            path.parent.mkdir(parents=True, exist_ok=True)
            command = [
                sys.executable,
                Path(__file__).with_name("record_history.py"),
                *PROFILES[profile].split(),
                "--seed",
                str(arguments.seed),
                "--output",
                path,
            ]
            if subprocess.run(command, env=create_environment()).returncode:
                sys.exit(2)
            is_failed |= check_file(path, 45 if profile == "large" else 10, arguments.self_test)
    sys.exit(int(is_failed))
