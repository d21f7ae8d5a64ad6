# STATUS-7: commands exited with 0 although their output was lost

- **Found by** an independent tester of clients and connectors. `access-key create >/dev/full` lost the secret, and the example `closeaccount` the receipt.
- **Cause:** the errors of printing were ignored.
- **Fix:** the console checks every write to standard output in one place, and the example checks its own.
- **Test:** `TestFailedOutputFailsTheCommand` in internal/cli/console.
- **Cost:** none.
