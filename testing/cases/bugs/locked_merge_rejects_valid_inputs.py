"""Docs/cli.md: with --lockfile, "inputs are matched to it by content, and others are skipped. With --checkpoint,
deltas and checkpoints may then be mixed."

Trigger: a version has one checkpoint and one delta, and `merge --lockfile --checkpoint` gets both. `norm_delta`:
the delta changes only a norm's weight, which is 1 in the base. `diverged_input`, `unchanged_input`: it also gets a
checkpoint that the lockfile does not list, with a NaN or without a change.
Expected: status 0 and the lockfile's model hash.
With the bug: status 1. The delta is converted as a checkpoint and then reported as missing; an unlisted input fails
the command.
Control: the delta changes the matrix, and the unlisted checkpoint is an ordinary one.
"""

from client_support import *


def run_case(cluster, case):
    generator = np.random.default_rng(0)
    base = {"matrix": generator.standard_normal(4096, "f4"), "norm": np.ones(64, "f4")}
    create_noise = lambda name: generator.standard_normal(base[name].size, "f4") * np.float32(0.01)
    create_checkpoint = lambda: {name: value + create_noise(name) for name, value in base.items()}
    delta_name = "norm" if case == "norm_delta" else "matrix"
    unlisted = base if case == "unchanged_input" else create_checkpoint()
    if case == "diverged_input":
        unlisted["matrix"][0] = np.nan
    paths = {}
    for name, tensors in dict(
        base=base, checkpoint=create_checkpoint(), delta={delta_name: create_noise(delta_name)}, unlisted=unlisted
    ).items():
        paths[name] = cluster.directory / f"{case}-{name}.safetensors"
        paths[name].write_bytes(encode_tensors(tensors))
    lockfile, output_path = cluster.directory / f"{case}.lock", cluster.directory / "merged.safetensors"
    run_successfully(cluster, [0], "pool", "create", case, "--base", paths["base"], "--strategy", "average")
    run_successfully(cluster, [0], "push", case, paths["checkpoint"], "--checkpoint", "--wait")
    run_successfully(cluster, [0], "push", case, paths["delta"], "--wait")
    expected_hash = run_successfully(cluster, [0], "pull", case, "--output", output_path, "--lockfile", lockfile)[
        "model_hash"
    ]
    merged = run_command(
        cluster,
        [0],
        "merge",
        "--base",
        paths["base"],
        "--lockfile",
        lockfile,
        "--checkpoint",
        "--output",
        output_path,
        paths["checkpoint"],
        paths["delta"],
        paths["unlisted"],
    )
    print(f"{case}: {describe_result(merged)}")
    return [] if merged.value.get("model_hash") == expected_hash else [f"{case}: the version is not reproduced"]


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        cases = ["ordinary"] if is_control else ["norm_delta", "diverged_input", "unchanged_input"]
        return [text for case in cases for text in run_case(cluster, case)]


run_script(run_test)
