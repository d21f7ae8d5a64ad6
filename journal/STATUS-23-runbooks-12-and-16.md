# STATUS-23: runbooks 12 and 16 could not be followed as written

**Found by** an independent tester of the operator's procedures.

**Symptom.** Runbook 12 waited for a healthy `status`, which returned replicas prevent until its last step. Runbook 16 repeated `recover` on directories that already held a replica, which fails.

**Cause and fix.** The text was wrong, and now names the right condition and the missing step. The product is unchanged, so there is no new test.

**Cost.** None.
