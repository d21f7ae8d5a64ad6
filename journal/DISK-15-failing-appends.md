# DISK-15: a disk whose appends always failed was never replaced

**Found by** an independent tester of blob storage.

**Symptom.** Volumes stayed at two replicas, and `status` showed a delayed repair for good.

**Cause.** A failed append counted for 5 s. The probe of the identity file then made the disk live again, which restarted the repair delay.

**Fix.** Each probe repeats the failed append with zeros, so the disk stays down until that succeeds. A disk with a problem starts no handoff, whose failure would reopen it.

**Test.** `TestDiskStaysDownWhileAppendsFail`.

**Cost.** One write a second on a failing disk.
