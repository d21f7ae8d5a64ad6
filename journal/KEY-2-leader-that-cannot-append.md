# KEY-2: a leader that could not append led for good

- **Found by** an independent tester of receipts, with a wrong MTU and with a node that could not dial.
- **Cause:** heartbeats and appends of the key nodes' groups use different connections, and only heartbeats decided who led.
- **Fix:** in every group, a leader steps down once its pending entries have made no progress for 5 s while a majority of the other voters is reachable and waits for neither a sync nor a snapshot. It then declines leadership for a minute. Followers with hung disks depose nobody, because they could not sync a vote and reads would stop too. The timeout doubles up to 80 s if the fault repeats.
- **Tests:** internal/replication/multiraft/replica_resignation_test.go. On real processes the receipt came after 7 s (MTU) and 4 s (dial); with the wrong MTU, 0.4.0 issued none in 100 s.
- **Cost:** two flags in heartbeat responses, which 0.4.0 ignores.
