# KEY-24: one slow disk in a bare majority prevented every election

- **Found by** an independent tester of clients' records, with one of three key nodes down and syncs of 2.5 s on another.
- **Cause:** a candidate started its next term after about 2 s, before the slow voter had synced its vote. With two slow disks, each leader also handed over to the other.
- **Fix:** a voter whose vote waits for its sync says so at each tick, for up to 15 s, and the others delay their campaigns. A slow leader hands over only to a follower that acknowledged in a third of the time, or after 15 s.
- **Rejected:** a longer backoff, which would also delay the election after a lost message.
- **Test:** `TestBareMajorityWithSlowDisksKeepsALeader` in internal/replication/multiraft. On real processes the receipt came after 65 s with one slow disk and 63 s with two, on a loaded machine.
- **Cost:** one flag in reports, which 0.4.0 ignores.
