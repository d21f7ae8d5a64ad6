# Restarting 1,000 nodes at once

**Problem.** Two minutes after a restart of 1,000 storage processes on 32 cores, 5,897 of 30,000 partitions were unavailable.
All timings below are single runs, while others compiled and tested on the same machine.

## The cause was the failure detector

I expected a storm of TLS handshakes. A timeline of the kernel's counters ruled that out: dialing had all but ended after 35 s,
and the machine stayed busy for another 50 s, at about 200,000 TCP segments a second. Over a start and a restart, the nodes logged
104,000 changes of a peer's state.

The load sustained itself. Any Raft message made both nodes ping each other every 100 ms for half a second. A process that
waited 250 ms for a core was suspected, its groups held elections, and those messages started more pings. Storage nodes also gave
up on the controller after 300 ms and asked the other key nodes, so that `status` counted as few as 250 nodes as up.

| Version | First start | Restart | Idle node |
|---|---|---|---|
| Before | stopped after 85 s | stopped after 85 s | 0.9% of a core (earlier run) |
| The changes below, with those of [sparse-writes.md](sparse-writes.md) | 37 s | 12 s | 0.87% |
| Also no rename for a new replica, and TCP keepalive instead of idle pings | 18 s | 20 s | 0.70%, 31 MiB |

The last row is `go test -run xx -bench Idle/nodes=1000 -benchtime 1x ./test/scale`, in which the controller leader used 38% of a core.
A run takes the whole machine, so the changes were not timed one by one.

- **Only requests cause close watching.** After an election or a probe, a peer is watched until it answers, and no longer.
- **Ticks stretch under congestion.** Late answers from three peers slow every timer of the host, up to eightfold. One failing peer
  cannot cause that. The price is a slower failover during an overload and for about 15 s after it.
- **Storage nodes wait 1.5 s for the controller.** No request depends on those calls.

## Two more causes

**Elections could not outlast a slow sync.** A voter started its own campaign while its vote was still being synced. In the simulation,
all 8 seeds with syncs of 2.4 or 4.8 s failed to commit within six syncs. The timeout now grows while a sync is pending
(`TestElectionSucceedsWithSlowSyncs`).

**A rename that fails still locks the filesystem.** At the first start, most nodes sent no heartbeat for 10 to 20 s. Each new replica
tried to rename a chunk directory that did not exist, and Linux serializes all renames between directories. I found this by reading,
not with a lock profile; the first start took half as long without it.

## A busy leader

A busy leader and a paused one look the same until the busy one answers. A longer fixed timeout would slow every failover. Instead a
peer that has answered late gets twice the ping timeout for 30 s, from its followers and from its callers. Stopping the key leader
twelve times for 320 or 450 ms changed the leader once before and never afterwards, which is weak evidence.

| Fault, 6 storage nodes, 20,000 writes/s | Longest write | Failed writes |
|---|---|---|
| Storage node paused; killed | 487 ms; 285 ms | 0 |
| Key leader paused; killed | 606 ms; 401 ms | 0 |

## Unavailable partitions that were not

In the first run, `status` twice jumped from about 300 to 17,000 unavailable partitions for one sample, once at a change of the controller
leader. A new leader waited 1.5 s and then counted every node that had not found it as down. That is the likely cause of the 5,214 in
[large-run.md](large-run.md). It now waits until it has heard from every node, or for the 4 s after which any node counts as down.
