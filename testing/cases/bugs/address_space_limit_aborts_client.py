"""`push` and `merge` abort under a limit on their address space, although they use a small part of it as memory.

Promise: the exit status is 0, 1, 2 or 3 (cli.md), and `merge` gives a node's bytes offline (18).
Trigger: the commands have RLIMIT_AS of 1 GiB, as from `ulimit -v` or a batch scheduler, on a machine with 32 or more cores.
Expected: both succeed for a model of 28 MB.
With the bug: glibc creates one arena of 64 MiB for each thread, and an allocation or a thread's start then fails.
Control: the same limit with MALLOC_ARENA_MAX=2.
"""

from operations import *

ADDRESS_SPACE_LIMIT = 1 << 30


def check_case(is_control):
    with OperatedCluster(3, width=1536) as cluster:
        recipe_flags = ("--strategy", "ties", "--density", "0.3")
        cluster.start_with_pool(recipe_flags=recipe_flags)
        environment = os.environ | {"MERGEMESH_URL": f"http://127.0.2.1:{HTTP_PORT}", "MERGEMESH_TOKEN": cluster.token}
        environment |= {"MALLOC_ARENA_MAX": "2"} if is_control else {}
        input_arguments = [*cluster.inputs.write_input(0, "checkpoint")[0], "--force"]
        merge_flags = ["--base", cluster.inputs.base_path, "--output", cluster.directory / "model.safetensors"]
        violations = []
        for arguments in (["push", "chat"], ["merge", *merge_flags, *recipe_flags]):
            command = ["prlimit", f"--as={ADDRESS_SPACE_LIMIT}", "--core=0", BINARY, *arguments, *input_arguments]
            result = subprocess.run(command, env=environment, capture_output=True, text=True)
            if result.returncode:
                violations.append(f"{arguments[0]} exited with {result.returncode}: {result.stderr[:200]!r}")
        return violations


run_case(check_case)
