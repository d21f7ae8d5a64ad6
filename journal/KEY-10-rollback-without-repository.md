# KEY-10: a rollback without the repository erased cancelled and held users

- **Found by** an independent tester of the key service. All key nodes started on old directories while the repository was unmounted. Due erasures ran despite a later cancellation and hold, and a newer user got 404.
- **Cause:** a failed comparison with the archive counted as done.
- **Fix:** a replica knows that its history is current once it has compared it with the original repository, or has followed a leader that knew. Until then the leader serves known users and finishes started erasures. It starts no erasure, creates and lists no users, and answers 503 for unknown ones. A rolling restart during an outage restricts nothing.
- **Test:** `TestColdStartWithoutTheArchiveErasesAndDeniesNoUser`.
- **Cost:** if all key nodes restart during a repository outage, sign-ups and new erasures wait for the repository or for `confirm-archive`. A new state in lookup replies needs cluster version 4; before that, an unknown user fails its whole batch of lookups. A rolled-back service still applies its old access keys and suspensions until it sees the archive.

**Still open,** from a tester of the fix: a rolling upgrade from 0.4.0 during a repository outage stops sign-ups, although `safe-to-stop` approves each step. A copied `dev` directory refuses them too, without naming `confirm-archive`.
