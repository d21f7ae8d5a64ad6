# Failure detection without timers for each group

## Problem

Failover must take under 1 s, and an idle node with 100 replicas and 20 peers must use under 1% of a core. Raft's own timers give one or the other. Even pinging 20 peers every 100 ms means 400 messages a second.

## Options

| Option | Result |
|---|---|
| Ticks for each group, quiesced when idle | Not built. At 10 writes/s for each partition no group is ever idle, and a slow `Apply` on the leader starts elections. |
| Followers trust the leader while its node is alive; nodes are watched closely only while a group is in use (chosen) | Longest write stall at 50,000 writes/s, one run each: 631 ms after a kill, 553 ms after a pause. No request failed. The returning node caught up from the log after 5 s. |

Both runs used the ping timeout alone. A failed send now makes a peer suspect at the next silent tick, which should shorten the stall after a kill; that has not been timed.

With 100 storage processes and 3,300 partitions, an idle node had 35 to 41 MB resident. Its CPU profile showed 0.8% of a core, and the process used 1.6% including the profiler and metric scrapes.

## Failures and wrong guesses

- The first periodic leader check used an answered probe. Every answer puts both nodes on 50 ms ticks for half a second, and with 20 peers that is a third of the time. The probe is now answered only by a replica that does not lead.
- Campaigning in a fixed order does not by itself prevent split votes: two pre-candidates grant each other's requests. A tie-break limited to the first three campaigns still let 8 of 5,000 simulated failovers exceed 400 ms, because the first voter used up its campaigns before the second suspected the leader. Counting ignored requests instead gave 0 of 5,000.
- A leader with a stalled disk first handed over only to a follower that had its whole log. Under load no follower has it at the moment of the check. The simulation found this.
