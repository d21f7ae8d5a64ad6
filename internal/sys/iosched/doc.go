// Package iosched shares a device between foreground and background I/O. It bounds
// the bytes in flight, which bounds the time that a log sync waits behind them, and
// divides the device among classes so that none starves. A Pacer spreads the computation
// of a background task in the same way.
//
// # Pacing on a storage node
//
// One scheduler for each device paces the background I/O of records and blobs: snapshots, repair, reclamation,
// compactions of the index, backups and scrubs. None has a rate limit of its own. On an idle device they run at full
// speed. While there are log syncs or client reads, each kind has one operation of at most 2 MiB in flight, and then
// pauses for as long as that took; a compaction of the index pauses three times as long, and a scrub nine times.
//
// Background computation is paced too. While there is foreground I/O, a task pauses after each millisecond, for up to
// 3 ms. The pauses shrink as its backlog grows:
//
//   - Flush, every 5 s on average: it runs without pauses once a split, snapshot or backup waits, or the write
//     buffers are full again (1/128 of the memory, 48 to 192 MiB).
//   - Compaction of the index: it runs without pauses once eight flushes are uncompacted.
//   - Reclamation: it runs without pauses once the log has grown during the pass by 1 GiB or 1/128 of the live bytes,
//     or by a sixteenth of the free space; or the disk is full.
//   - A leader's search for expired records: it runs without pauses once it has read 500,000 entries.
//
// While the log grows a fifth faster than its recent mean, all pauses but those of repair are four times as long.
//
// A log that grows by 16 MiB/s or more also has priority on a congested device. The device counts as congested during
// such a burst, and for up to 200 ms after a sync that took 2 ms more than twice the baseline. The baseline is the
// mean of the fastest second in the last 30 to 60 s.
//
// Other work yields to such a log as follows:
//
//   - Reclamation. Beside the log: the usual pauses. While the device is congested: no I/O. That lasts until the log
//     has grown by three times the amount that ends its pauses.
//   - Compaction of the index. Beside the log: the usual pauses. While the device is congested: no writes. That lasts
//     until twelve flushes are uncompacted.
//   - Parts of a base in a mirror of the key archive. While the device is congested: no writes, for up to 3 s each.
//
// Flushes and chunks ignore bursts. A slow sync stops them for 16 times its excess, up to 200 ms. That time shrinks to
// nothing as their backlog grows, so they use the moments in which the log is least slow:
//
//   - Flush: it waits for up to 100 ms after each slow sync, until it runs without pauses.
//   - Chunks: they wait for up to 1.5 s in all, and are written 256 KiB at a time. While the log is slow, one such step
//     of the device runs at a time, however long the queue is. A volume whose queue is then 5 s long refuses more.
package iosched
