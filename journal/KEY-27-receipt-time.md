# KEY-27: a receipt got the time of two wrong clocks (open)

Found by `TestPromisesHoldUnderClockSkew`, once, on a machine with a load average of 400. With two of five key nodes 20 days ahead, receipts were dated 20 days ahead.

By the code, which is as in 0.4.0, each member cosigns with its own clock, and a round closes without a member that is late. The wrong clocks are then no minority of the signers.

Not attempted yet. A member whose clock the leader reports as wrong could cosign with the agreed time.
