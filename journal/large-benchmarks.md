# Benchmarks on hundreds of machines

## Problem

The first run of `lab-600` gave no result. The clock probes of 16 machines timed out, those machines started no node, and `setup` waited for every node.

The first guess was the network, which can delay a first packet by seconds. But all 16 had connected, and all to the probe server of the largest region, which
had 240 clients at once and an accept queue of 128. That server speaks first, so a client whose connection was dropped from the queue sends nothing and gets no error.
This cause fits the logs, but was not reproduced.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The probe | A queue of 4,096, and a new connection after 4 s without a greeting | Probing a sample of the clocks, since every node's times need its own offset |
| Which nodes `setup` needs | Any 90% | All of them up to a timeout, which one lost machine always exhausts |
| A machine that is lost with its files | It is down from the time of the loss, is named in the report, and has no times. Clients record node ids, so that an earlier acknowledgement can name it | Down from the start, which makes those acknowledgements violations |
| A node that is slow or crashes | It is timed and checked like any other | Counting it as down, which would hide what the benchmark looks for |
| The run's length | No idle time before the first write and after the last one, which shortens one schedule from 495 to 368 s | Shorter gaps between writes, which change the load; pushing during the link probes, which raises the floor |

`lab-shared` has the same final burst, so that its figures can be compared by phase.

With a 1.4 MB model on 260 one-core machines, 180 of them in one region, every probe succeeded. One machine was destroyed during the load and 13 nodes were killed at
the final burst. The run took 86 s, and had no violation.
