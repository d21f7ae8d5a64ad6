// Package peerhealth holds what one process knows about the health of the cluster's
// nodes. It guides elections, routing, leadership, timeouts and a gateway's readiness; no
// answer's correctness depends on it.
//
// A Monitor fills the process's Table with probes, and decides whether its own node is slow.
// A Detector decides from Raft's messages which nodes have failed.
//
// # Probes
//
// Each second, a gateway sends 4 rounds of probes to the key nodes and the storage nodes with partitions. A key or
// storage node sends 4 to its peers under load, and otherwise 0.5. A storage node sends 0.5 to the key nodes.
//
// A round probes up to nine nodes at once: six in turn, and three that have failed or were late. Ten rounds a second
// follow while a node is in doubt. Rounds are spaced further if a node would get over 500 probes a second, so the cost
// for one node does not grow with the cluster. Probes use the connections that requests use. A node in doubt with
// under 32 probers gets each probe ten times, 10 ms apart, so that packet loss shows even on an idle link. So does one
// whose verdict has outlasted its evidence. Probes take about 1% of a core on an idle gateway, and 0.2% on an idle
// storage node.
//
// # Slow nodes
//
//  1. A prober compares each answer with the median of the other answers in the same round. The excess is its latency
//     minus twice that median. A delay that the prober or its own link causes affects all answers, and so blames
//     nobody.
//  2. It finds a node slow if the excess was 50 ms in 4 of the last 6 probes, or 10 ms in 30 of the last 32. Three
//     separate stalls in those 32 also count, or two of 150 ms, unless other nodes stall too. Its next probe carries
//     that vote.
//  3. Each node counts the votes on itself, and tells its peers the verdict.
//
// A node is slow in these cases, each of which is followed by the reason that it reports.
//
//   - Most gateways find it slow, or a quarter of them see an excess of 150 ms for a second. For a key node, most
//     storage nodes also suffice: the nodes that call it find it slow.
//   - Most of its peers, and at least two, find it slow: most of its peers find it slow.
//   - Its log syncs have taken 20 ms more than three times those of a typical peer, for a second; or its recent syncs
//     of over 100 ms add up to 0.6 s, and to four times as much as a typical peer's: its log syncs take much longer
//     than those of its peers.
//   - One gateway, or for a key node one storage node, cannot reach it but reaches most other nodes of its role. A
//     peer passes that on: a gateway (a storage node) cannot reach it. A caller that was cut off from most of them
//     has 20 s to reconnect to the last ones.
//
// A slow node transfers each partition, the key service and the controller to a caught-up voter that is less slow and
// has no worse disk. If its peers answer it after 150 ms or more, or their answers stall, it steps down instead,
// because an election among the others is quicker than a transfer. It campaigns 1 s later than others, no preference
// returns a leadership to it, and downloads avoid it. Gateways ask another replica whether it still leads. If no voter
// is better, nothing moves.
//
// If a slow leader recovers within 10 s after its handover, the group's own load is the likely cause. The other voters
// then postpone their handovers of that group by 30 s, and by 2, 8 and 10 minutes as further leaders recover. A slow
// disk overrides that, and so does a caller that cannot reach the leader; for a key node it takes a quarter of the
// gateways or of the storage nodes, or one of them that has complained for 3 s without interruption. So does a
// round trip to its peers of 250 ms more than three times that to the leaders which recovered.
//
// A key node that has used two cores (at most half of its CPUs) within the last 3 s postpones its handovers too, since
// that work would follow the leadership. The same faults override that, and so does a round trip to its peers of 250 ms.
//
// A verdict lasts 5 s longer than its cause. That time doubles, up to 160 s, if the cause returns within 3 minutes.
//
// # Gateways
//
// A gateway's probes say how well it reaches each role, and the answers say how well the other ready gateways do. It
// fails `/readyz` once one of these has held for 0.7 s:
//
//   - Half of the storage nodes or of the key nodes do not answer it, and another gateway reaches clearly more of
//     them.
//   - A typical node answers it 150 ms later than three times what a typical gateway sees, or its own timers fire that
//     late.
//   - The answers of most nodes have stalled by 100 ms five times in 3 s, and four times as often as for a typical
//     gateway. Three times keep it unready.
//   - No replica of some partition answers it, and a typical gateway has lost fewer partitions. With more than nine
//     storage nodes this must hold 0.25 s longer for every further six.
//   - It reaches neither a majority of the key nodes nor one of the storage nodes, as in an isolated zone.
//
// Unless its connections to a majority of one role have failed, it stays ready if fewer than half of the gateways
// would remain, where one that returned in the last 15 s does not count. Otherwise an overload would remove one
// gateway after the other. Stalls alone remove at most a tenth of the gateways, or three.
//
// An unready gateway votes on no node. It is ready again 5 s after that has ended, or up to 20 s if it recurs (80 s
// while at most a tenth of the gateways is absent). A fault that all gateways share, such as a dead partition or a
// lost key majority, therefore leaves all of them ready. After such an outage the comparison must hold for 3 s,
// because gateways reconnect at different times. If none is ready, the shipped HAProxy uses all of them.
//
// # Saturation
//
// On saturated hosts every process stalls now and then. A prober counts as saturated if, in 8 of its last 64 rounds,
// its timer fired 10 ms late or the latency of a typical node changed by 10 ms. A key or storage node also counts as
// saturated toward a role while most gateways do. It then finds a node slow only after an excess of 50 ms in 24 of the
// last 32 probes, which takes about 3 s. While most gateways are saturated, one fails `/readyz` only after 3 s, or 6 s
// if it merely stalls (in at least 8 rounds within 3 s), unless its connections to a majority of one role have failed.
//
// # Background transfers
//
// Repair of volumes, backups and restores share one rate on each storage node, which keeps the queues of its links
// short. While they run, the node probes a peer every 50 ms. After two probes in a row that took 10 ms longer than the
// link's round trip, the rate falls by a fifth, to no less than 32 MiB/s. Otherwise it grows by 5%. Reads for which a
// user waits are exempt, and catch-up follows the time of commits instead.
//
// # Timeouts
//
// These timers follow the measured round trip, so a delay of all links slows requests but does not stop them.
//
//   - Ping timeout of connections and of Raft's failure detector: Adding two round trips.
//   - Raft's tick, and with it the timeouts of elections, transfers and reads: Lasting at least a third of a round
//     trip to a typical peer.
//   - Admission to a partition: Allowing 2.5 round trips before it suspects a queue.
//   - Hedged chunk read: Waiting for at least two round trips. Beyond a burst of 64, a gateway hedges a tenth of its
//     reads and ten more a second.
//   - Leases: Not at all: their duration is fixed before they are granted.
package peerhealth
