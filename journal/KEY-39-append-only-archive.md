# KEY-39: append-only credentials made the leader rewrite its archive

- **Symptom:** with DELETE denied, an idle leader wrote two bases a second, and `status` said "recoverable: no".
- **Cause:** a complete base failed if a replaced file could not be deleted. Its signers were then not recorded, so the next writer needed a base again.
- **Fix:** deleting replaced files is best effort. It stops at the first failure, which is logged, and the next base tries again.
- **The same kind:** `confirm-archive` never ended, because it deletes two flag files; they are now overwritten where a deletion fails, as the flag for damage
  already was. A follower's probe failed on its deletion, so a leader without access never handed over.
- **Tests:** `TestAppendOnlyRepositoryNeedsOneBase`, `TestAppendOnlyRepositoryCanBeConfirmed`. The reproduction added no base in 40 s.
- **Cost:** listings grow until an operator deletes the replaced files.
