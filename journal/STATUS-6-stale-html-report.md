# STATUS-6: a usage error left the earlier HTML report

- **Found by** an independent tester of the operator's tools. `receipt reconcile --html audit.html --deadline 24` exited with 2 and kept a passing report.
- **Cause:** the file was replaced only after the flags had parsed.
- **Fix:** the command's handler of flag errors finds `--html` on the raw command line, since parsing stops at the first error, and replaces the file with the reason. Conflicting flags and empty arguments take the same path.
- **Test:** `TestOfflineCommandsReadUTF16AndClosureDates` in test/audit.
- **Cost:** none.
