# KEY-10: a rollback without the repository erased cancelled and held users

- **Found by** an independent tester of the key service. All key nodes started on old directories while the repository was unmounted. Due erasures ran despite a later cancellation and hold, and a newer user got 404.
- **Cause:** a failed comparison with the archive counted as done.
- **Fix:** a replica knows that its history is current once it has compared it with the original repository, or has followed a leader that knew. Until then the leader serves known users and finishes started erasures. It starts no erasure, creates and lists no users, and answers 503 for unknown ones. A rolling restart during an outage restricts nothing.
- **Test:** `TestColdStartWithoutTheArchiveErasesAndDeniesNoUser`.
- **Cost:** if all key nodes restart during a repository outage, sign-ups and new erasures wait for the repository or for `confirm-archive`. A new state in lookup replies needs cluster version 4; before that, an unknown user fails its whole batch of lookups. A rolled-back service still applies its old access keys and suspensions until it sees the archive.

A tester of the fix found two regressions, and reading found a gap:

- **A rolling upgrade from 0.4.0 during a repository outage stopped sign-ups,** since that release cannot say that its history is verified. A key service that has not stopped since it had such a member now serves as that member did, except that it starts no erasure until it has read the archive. So a rollback that 0.4.0 has already served keeps answering 404 for the users that it lost, until the repository returns. Test: `TestRollingUpgradeDuringARepositoryOutageKeepsSignUps`.
- **A copied `dev` directory refused sign-ups,** because its repository is a copy. `dev` now notices that the whole directory was copied, and confirms the archive. Test: the last step of `runMainJob` in test/cluster.
- **Schedules and holds were described and listed without the check,** so a rolled-back service denied a later hold. They now get 503 too, except for erasures that have started. A restore or `partition recover`, which copies the holds, and CreateBucket of an existing user wait likewise. Test: the cold start test above.

An independent tester of the key archive found another regression, and two gaps:

- **After `chmod -R`, `dev` confirmed an empty mount point** and issued a receipt, so the real repository no longer opened. A new change time alone counted as a copy. Now the inode must differ too, and the repository must have the cluster's marker. Test: `TestOnlyACopyWithTheMarkerIsConfirmed`.
- **A rolled-back service answered 404 to the revocation of a newer access key, and reported an old minimum erasure delay.** Those handlers lacked the check, as did the revocation of a token. Unknown keys and tokens, and `erasure-policy`, now get 503. The lists of keys and tokens still show the old ones, which are those that apply. Test: the cold start test above.
- **No test showed that a history taken over from 0.4.0 starts no erasure.** `TestAssumedHistoryStartsNoErasure` does.
