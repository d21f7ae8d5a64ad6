// Package multiraft runs many etcd/raft groups over one write-ahead log, one
// endpoint, one pool of workers and one failure detector.
//
// Host and Group own the goroutines, timers, network and snapshot transfers. They drive these packages:
//
//   - core: the deterministic protocol logic of one replica.
//   - raftlog: each group's records in the shared log, and their format.
//   - statemachine: the interfaces that a replicated service implements.
//
// docs/design/replication.md gives an overview, and package wal specifies the log format.
//
// # Write path
//
//  1. Group.Propose queues the command. Until the group's previous batch is synced or applied, new commands accumulate
//     into the next one, up to 256 KiB.
//  2. The leader sends the batch to its followers and appends it to its own log at the same time.
//  3. The log's writer commits the records of all groups with one write and one fdatasync. It spaces writes by 20 ns
//     for each entry or KiB per second, or by 0.2 ms for each group beyond 16 that appended in the last 50 ms. The
//     spacing is at most 3 ms, and a lightly loaded node does not wait.
//  4. The leader applies the committed entries and calls each proposal's callback. A partition's leader does not wait
//     for its own sync if its followers are faster (package core). A partition's followers learn the commit
//     index from the next append, or from a heartbeat after 250 ms without one. A write therefore costs one append
//     and one response for each follower.
//
// Each group has these limits:
//
//   - One entry: 16 MiB. Beyond it: ErrInvalid.
//   - Queued proposals: 32 MiB. Beyond it: ErrOverloaded.
//   - Appended, unapplied proposals: 16 MiB. Beyond it: Proposals stay queued.
//   - Queued bytes of the log, of all groups: 256 MiB. Beyond it: Entries are applied only after their sync.
//   - Queued reads: 65,536. Beyond it: ErrOverloaded.
//   - Unacknowledged entries for one follower: 4 MiB. Beyond it: The leader waits for that follower.
//
// A failed write or sync, a full disk included, stops the host. It acknowledges nothing further and never retries the
// sync.
//
// Two storage nodes send their messages of a lane over one connection, so that TCP's acknowledgments travel with data.
// TCP keepalive probes idle connections every 10 s.
//
// If a gateway's connection leaves a ping unanswered, the gateway tries a handshake on a new one. If the peer answers
// there, the gateway drops the stalled connection and repeats its requests, about 0.6 s after the stall began.
//
// # Reads
//
// A storage node confirms the reads and listings of all its partitions together (Group.StartParallelRead):
//
//  1. The read notes the leader's term and commit index, and runs as soon as that index is applied, which is usually
//     at once.
//  2. Meanwhile the node sends each peer one query that names every partition with a waiting read, and its term.
//  3. The peer confirms each partition in which it follows the sender in that term and is not in recovery. No Raft
//     worker takes part: a replica publishes a new term before it votes in it.
//  4. The reply leaves once the leader and the confirming peers are a majority of the voters.
//
// If the leader's round trip exceeds twice a follower's by 8 ms, as it does between sites, the gateway also sends that
// follower a random token that the batch of reads carries. The follower passes the token and its term to the leader,
// where they count as its answer in step 3. The gateway draws the token after the reads have begun, so no clock is
// involved. shredstore_raft_relayed_reads_total counts such confirmations.
//
// Without that majority, at the latest after 250 ms, the reply is discarded and the read starts again with Raft's
// ReadIndex, which sends heartbeats for one group. The key nodes' groups and a partition's background work always use
// ReadIndex. Its next round starts when the last one is confirmed or 4 ms old, with up to 16 in flight. A follower in
// recovery confirms no such round in any group.
//
// # Rounds
//
// A busy storage node collects proposals and reads, and starts those of all partitions in one round. Its messages wait
// until the workers have no more groups to run, at the longest until the next round, so a round costs one packet to
// each peer and one log sync. A partition with 256 KiB of proposals does not wait, nor does a connection with 128 KiB
// of frames. Rounds have two lengths:
//
//   - Interval. In short rounds: 5 ns for each read and each entry or KiB per second, times the square of the number
//     of connected gateways (counted up to nine). At most 1 ms for each gateway and 4 ms in all. Under 0.5 ms,
//     nothing waits. In long rounds: 3 ms, plus 0.375 ms for each gateway (counted up to nine).
//   - Replies to a gateway. In short rounds: leave at once. In long rounds: leave in one packet, once the round's
//     writes are applied or the next round starts.
//   - A gateway sends. In short rounds: every 80 µs for each pending request, divided by its cores (counted up to
//     ten). At most every 4 ms; under 1 ms, at once. In long rounds: with at least 8 requests pending, at the
//     interval that the replies announce.
//
// If each gateway would send fewer than five requests in a long round, waiting merges few of their packets. The limit
// on both lengths then falls in proportion, down to 2 ms, and the replies announce twice the round's length, up to the
// full one.
//
// If each gateway sends 16 requests or more in a long round, followers confirm reads at once, and their replies leave
// in a packet of their own. A read then takes about 1.5 intervals.
//
// Long rounds save CPU time and packets, and make any other request take about 2.5 intervals. That leaves the rate of
// independent clients unchanged, but would lower the rate of a few hundred clients that each wait for a reply. So from
// 10,000 requests/s for each core (counted up to eight), divided by the number of gateways, a node tries the other
// length for about 250 ms, and keeps long rounds unless short ones serve 8% more requests. Trials come every second at
// first, and every 32 s while the load is steady. The wall clock makes the nodes try together; a wrong clock costs
// only efficiency. shredstore_raft_long_rounds shows the choice.
//
// # Failure detection and elections
//
// Followers have no election timer, and a leader sends heartbeats only while it has state that a follower has not
// acknowledged. An idle group sends one unanswered probe from each follower every 30 s. The host watches nodes
// instead: any message shows that its sender is up, and only a silent link is pinged.
//
// A peer is suspected under these conditions:
//
//   - A send fails, or a ping's connection is refused (killed process): after 50 to 200 ms.
//   - Silence while a group is in use or an answer is due (pause, power loss, partition): after 400 ms; 650 ms if the
//     peer answered late in the last 30 s.
//   - Silence while all shared groups are idle: after about 8 s, or 400 ms after a request reaches a follower.
//
// An answer is late if it follows its ping by 150 ms to 1 s. Late answers from three peers within 20 ticks double the
// duration of the host's tick of 50 ms, and with it these timeouts and every retry, up to eightfold. Each 5 s without
// them halves it again. An overloaded cluster thus fails over more slowly instead of adding elections to its load.
//
// These timeouts follow the round-trip time too. A wrong suspicion costs at most an election, and pre-vote prevents
// even that unless a majority shares it. The groups of the key nodes send everything except appends on the control
// lane, so that large entries delay neither heartbeats nor votes.
//
// When the leader's node is suspected, the voters campaign in a fixed order, 150 ms apart. The order differs between
// groups, and the preferred leader comes first. A slow node, a key node that is still loading its keys, or a storage
// node with under 320 MiB free, waits 1 s longer. Failed attempts back off to about 2 s, plus the time for which the
// voter waited for its own sync. A voter whose vote waits for its sync makes the others wait too, for up to 15 s.
//
// A leader gives up its role when:
//
//   - it suspects a majority of the voters (within 0.8 s);
//   - a majority answers pings but not heartbeats (within 16 s);
//   - a majority of the other voters answers heartbeats but has received none of its pending entries for 5 s, as with
//     a wrong MTU. It then avoids leadership for a minute, and the timeout doubles with each repetition, up to 80 s;
//   - its owner calls Group.Resign, and a voter that has not resigned is caught up. No leader hands over to a replica
//     that has resigned, and it campaigns only after 3 s;
//   - its own sync has taken 1 s while a follower's has finished in a third of that time (it hands over);
//   - its node is slow, or unreachable for a caller, or the preferred leader is back and has caught up;
//   - its disk is low (under 512 MiB free, until it has 768 MiB again) or unusable (under 320 MiB, or hung), and a
//     majority of the voters has a better one. Leadership never returns to a worse disk;
//   - a follower asks to take over a move;
//   - it stops (it tells its followers, which need no timeout).
//
// # Catching up
//
// A storage node sends old log entries and snapshots at one rate, which all partitions that it leads share. It adjusts
// that rate every 100 ms:
//
//   - The rate grows by 10% unless commits are delayed, and halves once they take a quarter plus 10 ms longer than
//     usual.
//   - It is at least 32 MiB/s, and at least twice the rate of the node's own writes. A follower that needs no
//     snapshot therefore catches up in about the time that it was away, or sooner.
//   - Nothing is paced on a node that has led no write for a second, for a partition whose commits need the lagging
//     voter, or for the key nodes' groups.
//
// While a node reads its log for followers, it returns no leadership to a node that lags in any partition that it
// leads.
//
// # Tests and benchmark
//
//	go test ./internal/replication/wal ./internal/replication/multiraft/...   # SHREDSTORE_LONG_TESTS=1: 100 times the seeds
//	go test ./internal/replication/multiraft/core -run 'SimulatedFaults/seed=7$' # repeat one simulation
//	go test ./internal/replication/multiraft/raftlog -run none -fuzz FuzzReplayRecords
//	GOGC=400 go test ./internal/replication/multiraft -run none -bench OpenLoop/rate=150000 -benchtime 600000x
//
// The log is tested with a crash before, and an error in, every filesystem operation. The simulation runs the real
// replica logic under lost, duplicated and delayed messages, one-way partitions, pauses, crashes, lost disks and
// membership changes.
//
// The benchmark runs 16 groups on three hosts in one process, with TLS, real syncs and an empty state machine.
package multiraft
