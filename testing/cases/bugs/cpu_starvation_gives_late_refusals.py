"""While other processes starve the nodes of CPU, writes are refused although every node is connected, and the refusals
take over 20 s.

Promise: `refused` only without 3 reachable nodes, and within 5 s. Its limit "the entry node runs" may excuse the
delay.
Trigger: 8 nodes at niceness 19 on 2 cores, with 20 pushes of 77 KB a second. For 30 s, 2 busy processes of niceness
0 run on each core, which is like about 130 busy threads of equal priority. Control: no busy processes.
Expected: writes are slow, or refused within 6 s.
With the bug: about a fifth of them are refused, after up to 28 s. The starved threads raise the load average to
about 300.
"""

from slot_support import *

PUSH_RATE, PUSH_COUNT, FIRST_STARVED_INDEX, LAST_STARVED_INDEX = 20, 900, 100, 700


def find_faults(is_control):
    with SlotCluster(8, bulk_size=16_000) as cluster:
        cores = random.sample(sorted(os.sched_getaffinity(0)), 2)

        def start_nodes():
            """Child processes inherit the affinity and the niceness of this thread only."""
            os.sched_setaffinity(0, cores)
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
            cluster.start_nodes(cluster.nodes)

        starter = threading.Thread(target=start_nodes)
        starter.start()
        starter.join()
        start_cluster(cluster)
        durations, pushes, spinners, start_time = collections.defaultdict(list), [], [], get_time()

        def push_delta(index):
            body, push_time = encode_tensors(create_delta(3 * index + 2)), get_time()
            response = cluster.send_request(index % 8, "POST", "/v1/pools/sum/contributions", body, timeout=90)
            durations[response.code or "acknowledged"].append(get_time() - push_time)

        try:
            for index in range(PUSH_COUNT):
                time.sleep(max(0, start_time + index / PUSH_RATE - get_time()))
                if index == FIRST_STARVED_INDEX and not is_control:
                    spinners = [
                        subprocess.Popen(
                            [sys.executable, "-c", f"import os; os.sched_setaffinity(0, [{core}])\nwhile True: pass"]
                        )
                        for core in cores * 2
                    ]
                elif index == LAST_STARVED_INDEX:
                    [spinner.kill() for spinner in spinners]
                pushes.append(threading.Thread(target=push_delta, args=(index,)))
                pushes[-1].start()
        finally:
            for spinner in spinners:
                spinner.kill()
                spinner.wait()
        [push.join() for push in pushes]
        print({outcome: f"{len(values)}, up to {max(values):.1f} s" for outcome, values in durations.items()})
        late_count = sum(duration > REFUSAL_TIMEOUT for duration in durations["refused"])
        return [f"{late_count} refusals took over {REFUSAL_TIMEOUT} s"] * (late_count > 0)


run_case(__doc__, find_faults)
