# ERASE-42: `--backup-storage-class ""` was refused, and `hold release --reference ""` was not

- **Found by:** a design review, and for the release (ERASE-35) an independent tester of holds.
- **Symptom:** the command line could not reset the storage class. A release with an unset variable ended the hold of another case.
- **Cause:** the flags that may be empty were listed by name for all commands. The list lacked one, and had `reference` from when that was only a note.
- **Fix:** `console.AllowEmptyValue` marks each such flag where it is defined. `hold set` and `hold release` have no mark.
- **Test:** `TestEmptyFlagIsRefusedUnlessItHasAMeaning` passes `""` to every flag of every command.
- **Cost:** a script that passes `--reference ""` to a hold command must omit the flag.
