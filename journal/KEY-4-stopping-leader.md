# KEY-4: SIGTERM to a key leader with a hung mount stopped the cluster

- **Found by** an independent tester of receipts. The leader's seal store or repository was frozen. After SIGTERM every request got 503 until SIGKILL.
- **Cause:** the term ended at once, but the node left its Raft groups only after every loop had returned, and one was blocked in a system call.
- **Fix:** a replica that stops, for any reason, leaves both groups first. `serve` exits with status 1 if its shutdown takes over 15 s on a key node, or 75 s plus the drain delay in the other roles.
- **Tests:** `TestStoppingLeaderWithAHungRepositoryLeavesItsGroup`, `TestBlockedShutdownEndsWithAnError`. In the tester's two cases the service answered 2 and 3 s after the SIGTERM.
- **Cost:** none.

The script's variant with a hung repository expects a 202, which now waits for the archive (KEY-6). In the adapted copy a 503 counts only if the erasure is pending and reads get 410. An independent tester checked the adapted copy: it shows the fault on 0.4.0, and passes now.
