# LOAD-20: finished waits kept their watches for two minutes

- **Found by** an independent tester of the limits. Short waits took a gateway to 2 GiB, and filled a leader's table, after which idle devices polled 20 times a second.
- **Cause:** a watch did not count its waiters, and a refused watch looked like a change.
- **Fix:** a watch ends with its last waiter. The leader drops it at the call's deadline, or at the caller's next watch of the user. From cluster version 6 on, a one-way message ends one that is cancelled early. A request whose watch is refused polls every 2 to 4 s.
- **Test:** `TestWatchEndsWithItsLastWaiter` in internal/storage/partition. In the tester's scripts the gateway has 484 MiB and 219 goroutines, and 4,000 idle devices cost 32 CPU ticks in 10 s after the short waits, against 30 before.
- **Cost:** consecutive waits of one user no longer share a call.
