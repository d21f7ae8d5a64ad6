# STATUS-11: `safe-to-stop` ignored volumes just after `key-service recover`

- **Found by** an independent tester of the operator's tools. With one blob node down, another was safe to stop for about 4 s, and its stop made volumes unavailable.
- **Cause:** a volume with fewer than three holders gets its record after a delay, and the check read only records.
- **Fix:** a node that holds chunks of a volume without members is not safe to stop.
- **Test:** `TestHolderOfAVolumeWithoutMembersIsNotSafeToStop` in internal/controller/volumes.
- **Cost:** the answer is "no" during that delay.
