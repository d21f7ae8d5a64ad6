# One monitor of peer health

## Problem

Crashes were handled, and gray failures were not. Each storage node measured *its own* round trips and compared that figure with those of its peers. A starved node
measures only while it runs, and the others wait for it, so it looked fastest and gained leaderships. Nothing measured the links to gateways or the key leader, and a
gateway's readiness meant only that it held a lease. Several trackers each knew a part.

## Options

| Design | Outcome |
|---|---|
| Reports to the controller, which decides | Not built. It polls once a second in each direction, which uses up the 2 s, and the controller's leader may be the slow node. |
| Each prober acts on its own view | Not built. One slow gateway would move every leadership. |
| The kernel's count of retransmissions, for packet loss | Not built. It would be quicker than probes on busy links, but congestion raises it too, and the simulation has none. |
| **Probes in simultaneous rounds; the probed node counts the votes** | Chosen. The median of a round cancels the prober's own delay, and no node needs to know more than its own probers. |

A gateway's takeover requests and the key nodes' log of callers became one mechanism: a complaint that a peer passes on. The handover moved from three policies into
`multiraft.Host`, which depends on neither the controller nor the disk.

Three mechanisms remain beside the monitor. The transport's pings and Raft's detector must fail a call or start an election within 400 ms; they write to the same table
and take their timeouts from it. The controller's dials ask whether a node accepts *new* connections at its advertised address, also for nodes that no peer probes.
`blobclient` keeps its cooldown for single disks.

## Results

`BenchmarkGrayFaults`, at 70% of a closed loop, on a machine with a load average of 30 to 190. Each cell has the p99 in ms of the 10 s after the first 2 s, and the failed
requests if there were any. The old build ran once, behind the new HAProxy file. The runs did not alternate, and each measured its own rate, from 800 to 11,700 requests/s.

| Fault | Before | After, two runs |
|---|---|---|
| None | 28 | 13; 24 |
| Gateway without storage | 224, 24,786 failed | 16; 52 |
| Gateway delayed | 639 | 18; 421 |
| Gateway starved | 1,743 | 28; 12 |
| Zone isolated | 10,089, 5,647 failed | 92; 30 |
| Key leader delayed | 10,200, 1,027 failed | 33; 81 |
| Key leader starved | 250 | 112; 42 |
| Key leader cut from gateways | 9,026, 174 failed | 14; 25 |
| Storage node starved | 306 | 32; 14 |
| Storage node delayed by 100 ms | 251 | 9; 17 |
| Storage node delayed by 500 ms | 8 | 213; 37 |
| Storage node lossy | 12,483, 1,667 failed; already 7,570 before the fault | 33; 68 |
| Storage node delayed toward gateways | 449 | 84; 53 |
| Storage node cut from gateways | 73, 5,557 failed | 8; 54 |

The 421 ms are unexplained: the gateway was unready after 1.1 s. So is a p99 of 1,245 ms in an earlier run of the lossy case, at 10,000 requests/s. The old build's 8 ms
at a delay of 500 ms probably come from an election after a ping timeout.

With all storage nodes, or all gateways, on one core, at once and twice the peak for 80 s in all, no node was found slow and no gateway impaired.
An idle gateway went from 0.5% of a core to 1.4%, a storage node from 0.4% to 0.6%, and a key node from 2.4% to 3.0%.

## Failures and wrong guesses

- **A transfer from a delayed leader took 3.2 s** at a round trip of 500 ms, although the verdict came after 1 s. A transfer needs several of that leader's round trips. Stepping down needs half of one.
  Sending `MsgTimeoutNow` without waiting for the successor's acknowledgment was rejected, because it would bypass the checks of a restarted voter.
- **A check timeout of 1 s in HAProxy removed saturated gateways.** Six failed checks in a row instead of three then kept a starved gateway in service for 2 s longer, since each check
  waits for its next time slice: p99 454 ms. An answer of 404 with `disable-on-404` takes effect after one check, and leaves timeouts their four.
- **HAProxy limits the TLS handshake of a check to the check interval**, not to `timeout check`. A short interval therefore tolerates less load. The fallback servers bound the harm.
- **All gateways became unready when all links were delayed.** Each compared its new delay with the others' old one. A gateway now reports its pending probes too, and judges itself only by answered ones.
- **A gateway with packet loss blamed a key node** after two retransmissions in a row. A verdict by a minority now needs a second of evidence, and no stalls on the prober's other links.
- **The gateway of a delayed zone blamed the other zones**, and a storage node of a healed zone delivered old complaints about healthy key nodes.
- **A failed read counted as the answer to a ping.** That was harmless until timeouts followed round trips: then it added 4 s to them.
- **Among 600 nodes, a delayed gateway never noticed.** Its answers arrived after their round, when it was already probing other nodes.
- **Overloaded gateways removed each other in a cycle.** At a load average of 350, a gateway that returned was idle, so the busy one seemed impaired against it, and two of three were out for minutes.
  A returning gateway is now no reference for 15 s, and delays remove at most half of the gateways. In the same 4 minutes the key leadership moved four times, because each new leader was starved in turn. [Saturation](#saturation) has the fix.
  A repetition of 4 minutes, with the storage tier overloaded and a load average of 130 to 420, moved no leadership and removed one gateway twice.
- **Packet loss is slow to show.** TCP repairs most losses within a round trip, so with 5% dropped the handover took 3 to 4 s before there were bursts.

## Packet loss within 2 s

The two scenarios with 5% of loss failed at the target of 2 s, and were first given 10 s. That hid a miss, so they have 2 s again. The probes of an idle link simply carry too few packets:
at ten a second, one in ten is late. A node in doubt now gets five copies of each probe. Only the first is measured, but it waits behind any copy that was lost.

| Probes | Failed runs | Runs of the lossy gateway with a p99 over 100 ms |
|---|---|---|
| One in each round | 3 of 32 | 11 of 16 |
| Bursts; in two thirds of the runs also a check by HAProxy every 500 ms | 0 of 48 | 2 of 23 |

These samples are small, and detection remains random. On real processes at 2,000 requests/s, a lossy storage node was found after 0.8 s. A lossy gateway took 11 s,
in a run whose p99 was 499 ms before the fault: the cluster counted as saturated. The 3 to 4 s with real dropped packets were not measured again.

## Saturation

| Cause | Before | Change | After |
|---|---|---|---|
| Every node pauses for 30 ms of about 70 | 4 wrong verdicts a minute | Jitter on all links demands lasting evidence | None in 6 runs |
| Whichever node leads answers 80 ms late | 18 moves a minute | A leader that inherits its slowness keeps the group | At most 2 |
| All disks stall together | A wrong verdict in 1 run of 8; three nodes at once on real processes | Stalls are compared only with figures of the peers that can contain them | None in 48 runs |
| A leader of 0.5.0 returns a partition to its slow preferred leader, whose latency it reads as unknown | Found by reading its code | A slow node reports 10 s in the old field | Only the encoding is tested |

The first three rows are from the simulation. A margin that grows with the jitter was rejected, because it would hide a real delay for as long as the load lasts. The kernel's pressure
figures were rejected, because the simulation has none. The first fix for shared disks only required a recent figure of the peers, and still failed 4 of 68 runs: that figure lacked the latest stall.
The cost was a reaction of up to 10 s while the cluster is saturated, which [later changes](#faster-under-saturation-and-with-tls) shortened.

## Lost partitions and paused gateways

A gateway now counts the partitions of which no replica answers. The first version compared that with the last summary from a *storage* node, which never changes once all of those
are down, so all gateways left together. It now uses only the summaries of the last round.

With checks every 500 ms and three failures, the last request to a paused gateway was sent 1.5 to 1.9 s after the pause, in 8 trials with TLS. The cost is less tolerance for overload:
three handshakes of 0.5 s instead of four of 0.7 s. No healthy gateway was removed in seven benchmark runs at a load average of about 150, but twice the peak was not measured.

## Repair and backup on the network

The pacer of catch-up follows commit times, which a node without partitions lacks. The other transfers therefore follow the round trips of probes. `BenchmarkUploadsDuringRepair`, three runs each:

| Link | Pacer | Median upload, ms | p90, ms | Repair, MB/s |
|---|---|---|---|---|
| 100 MB/s | No | 84, 83, 87 | 123, 105, 116 | 92, 90, 95 |
| 100 MB/s | Yes | 5, 8, 5 | 27, 27, 30 | 62, 57, 61 |
| Unlimited, one run | No | 9 | 15 | 181 |
| Unlimited, one run | Yes | 5 | 15 | 112 |

Repair loses a third of its speed on a full link, even if no user needs that link. On the unlimited one, the 500 MB last little longer than the start from 32 MiB/s. Backups were not measured.

## Trackers that stay

The controller's heartbeats carry sessions and watermarks, on which safety depends. Its dials test new connections to nodes that no peer probes, and its probes give `safe-to-stop` evidence that
is newer than the request. `blobclient`'s cooldown describes disks, not nodes. The monitor could replace none of them without taking over the same code.

## Cost

The old rule also moved leadership for a lasting difference of 40% and 2 ms, as with stolen CPU time. The smallest difference that counts is now 10 ms. The gain of the old rule was never measured.

## Faster under saturation, and with TLS

| Change | Outcome |
|---|---|
| Looser rules under saturation: 9 of 10 probes at 150 ms, or 12 of 16 at 50 ms; 3.5 s for a gateway | Rejected. `TestOversubscribedHostsBlameNoNodeInTenMinutes` blamed every node 4 to 10 times. No rule can react within 2 s and also ignore the stalls of 1.5 s that such hosts have. |
| The same rule, but ten rounds a second until a late node is judged | Chosen. The rounds had slowed down after 12 late probes, halfway to the verdict. |
| 3 s for a delayed gateway, with gaps of up to 0.5 s in the comparison; 6 s for one that only stalls; one timer for both | Replaced. Without the gaps, one round without an answer restarted the time, and the gateway stayed ready in 1 of 5 seeds. With them, the same test blamed a healthy gateway in 8 of 64 runs. A stall of 1.5 s keeps the stall count high for 3 s more, chance prolonged that, and one late round then met the limit of 3 s. |
| One timer for each kind of evidence. Gaps do not count toward the 3 s, and restart the time for stalls | Chosen. A healthy gateway reached at most 1.7 s of the 3 s, but up to 7 s of stalls in 96 runs: an undecided gateway probes more often than the others, so it counts more stalls. |
| The same, with 8 stalls instead of 5 under saturation | Chosen. Under 4 s of the 6 s in 160 runs. A saturated gateway that loses few packets stays in service. |
| A key or storage node also counts as saturated toward a role if most gateways do | Chosen. A storage node probes the key nodes only every 2 s, so a stall of one 3 s after the start of saturation met the normal rules in 48 of 1,600 runs. Applied to those probes alone, 3 of 2,395 runs still blamed a storage node with two peers. Applied to all, none of 5,050 did. |

In the simulation, a delayed key leader hands over within 4 s and a delayed gateway is unready within 5 s, in 6 of 6 seeds. On real processes that had just been saturated, gateways took 3.3 to 3.8 s.

**TLS.** With a new connection for each waiting request, the first hiccup started a storm of handshakes on HAProxy's two threads. All health checks timed out, and every request failed from then on, without any fault.
The benchmark now opens 1,024 connections gradually and leaves HAProxy all its threads. A load balancer that is short of CPU for handshakes still amplifies a stall, as in the two runs above 6 s.

**The unexplained 421 and 1,245 ms** did not recur in two runs of each case (28 and 54 ms; 24 and 37 ms), so their cause is not established. The benchmark now logs the p99 of each second. That showed two ways
to such figures: a stall of the shared host, which hit two clusters in the same second, and a backlog from the first 2 s, which drains slowly at 70% of the peak. A node delayed by 500 ms missed the target in both runs, with such a backlog.
One of three runs of a returning zone had 1,767 ms for 6 s, which is unexplained.

The other users' p99 is not measured apart from the total. The remaining trackers were reviewed again and [stay](#trackers-that-stay); the key leader's `isolationMonitor` tests the archive and the root, which no probe of a node covers.
Admission's own tracker of stalled partitions is deleted.

## Cost of probes, and background transfers

Probes take about 1% of a core on an idle gateway, and 0.2% on an idle storage node.
In a model of 600 storage nodes and 1,200 gateways, a storage node receives about 75 probes a second and a key node 530, and a faulty node is found within 1.3 s
(`SHREDSTORE_HEALTH_SCALE=1 go test ./internal/replication/peerhealth -run 1805 -v`).

On a link of 100 MB/s, the median upload during a repair takes 5 to 8 ms, and the repair copies 57 to 62 MB/s:

```sh
go test -c ./test/blobs && unshare --net sh -c 'ip link set lo up && tc qdisc add dev lo root tbf rate 800mbit burst 256kb latency 200ms &&
  ./blobs.test -test.run none -test.bench UploadsDuringRepair -test.benchtime 1x'
```
