# KEY-1: a receipt was issued while copies of moved seal stores opened the user

- **Found by** an independent tester of the key service. `node confirm` moved two of three stores off unwritable media. The nodes returned to those media, and `key-service recover` ran. An erasure then got a valid receipt, and `audit` decrypted the user with the copies.
- **Cause:** a former medium is recognized by a write count that does not exceed the one recorded at the move. The new incarnation was written to the store before that comparison. In a second variant, the archive lacked the record of the move.
- **Fix:** `recover` and the leader's answer to a joining node put the recorded count into the data directory, and the store is marked before any other write. The leader permits a move only once its record is archived: a majority on former media and an archive without the record look exactly like a cluster in which nothing was moved.
- **Same mistake elsewhere:** a node that joined a recovered cluster on an empty directory, without `recover`. Also, a write that reported an error but reached the medium raised the count unnoticed; every attempt now counts.
- **Tests:** `TestFormerMediaCosignNothingAfterARecovery` in the simulation, whose adversary recovers the key if any of the three changes is removed; `TestWriteCountCoversAFailedWriteThatReachedTheMedium`.
- **Cost:** while the key archive is unavailable, `node confirm` cannot move a store, and says so. The tester's script for the second variant expected the move to succeed, so a copy of it also accepts that refusal, and still audits whatever was copied.

The script's variant without an archive expects the move to proceed, which is now refused. An independent tester checked the adapted copy: it shows the fault on 0.4.0, and passes now.
