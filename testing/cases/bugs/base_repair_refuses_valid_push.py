"""A valid push gets `invalid_payload` if the entry node repairs its own base while it decodes the upload.

Trigger: a bit of the entry node's base is flipped, every 13th read of that file takes 300 ms, and 6 teams push
checkpoints at about the same time.
Expected: every push succeeds, possibly after a retry, as with the slow reads alone (--control).
With the bug: a push exits with 1 and "the encoded payload is malformed", without a retry. The same push then
succeeds.
"""

from concurrent.futures import ThreadPoolExecutor

from recovery_support import *


def check_pushes(is_control):
    with RecoveryCluster(4, width=128) as cluster:
        cluster.start_with_pool()
        cluster.push_input([0], 1000, "checkpoint")
        (base_path,) = cluster.list_payload_files(0, cluster.inputs.base_hash)
        cluster.inject_fault(0, "pread64", "delay_exit=300ms:when=5+13", [base_path])
        tokens, codes, deadline = (
            [cluster.create_token(f"team-{team}", "write") for team in range(6)],
            collections.Counter(),
            get_time() + 90,
        )

        def push(team, arguments):
            time.sleep(random.random() * 0.1)
            code, result = cluster.run_command(
                [0], "push", "chat", *arguments, "--slot", "run", "--force", token=tokens[team]
            )
            if code:
                print(result)
                print(
                    "the same push again:",
                    cluster.run_command(
                        [0], "push", "chat", *arguments, "--slot", "run", "--force", token=tokens[team]
                    )[0],
                )
            shutil.rmtree(arguments[0])
            return code

        while get_time() < deadline and codes["invalid_payload"] < 3:
            inputs = [
                cluster.inputs.write_input(codes.total() + team, "checkpoint", LAYER_NAMES)[0] for team in range(6)
            ]
            assert wait_until(base_path.exists), "the base was not repaired"
            if not is_control:
                flip_bit(base_path, random.randrange(4096, base_path.stat().st_size - 4096))
            with ThreadPoolExecutor(6) as executor:
                codes.update(executor.map(push, range(6), inputs))
        print(dict(codes), "log lines that blame a peer:", cluster.read_log(0).count("does not decode to its payload"))
        return codes["invalid_payload"] > 0


run_check(check_pushes)
