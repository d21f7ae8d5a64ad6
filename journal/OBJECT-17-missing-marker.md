# OBJECT-17: a key was left without a latest version or marker

**Found by** an independent tester of expiry.

**Symptom.** A key had one version with `IsLatest=false` and nothing above it: after that version was untagged, or after an upgrade from 0.3.0 with versioning suspended.

**Cause.** A marker's time was updated only while an `Expiration` rule existed, and in a second commit that could fail. Times from 0.3.0 delete a null version together with its marker, and nothing evaluated them again.

**Fix.** The commit that changes an older version's time also clears the marker's, which a second commit then sets. A cluster that was created before 0.4.0 runs one sweep when it reaches version 4.

**Test.** `TestExpiryOverDays` in test/gateway. The upgrade was checked only with the tester's script, adapted to wait for cluster version 4 instead of 3.

**Cost.** That one sweep. A time that passes before it arrives still leaves no marker.

**Regression.** `TestPromisesHoldDuringRollingUpgrade` then failed once: a gateway that no client had asked for a user served that user just after the 202 of the erasure, two seconds after the version rose. By the timing, the sweep had cached the key. A client's first request now looks up a key that only the sweep has used.

An independent tester checked the adapted copies of both scripts: they show the fault on 0.4.0, and pass now.
