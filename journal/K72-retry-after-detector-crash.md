# K72: a test process ran again after a crash of the race detector

**Found by** a review of the project's records.

**Symptom.** A package or scenario that ended with `ThreadSanitizer: CHECK failed` ran once more. That also discarded an error which a running test had logged.

**Cause.** The repetition stayed after [the crash's cause](intermittent-test-failures.md#a-crash-of-the-race-detector) was fixed.

**Fix.** `RepeatAfterDetectorCrash`, its three calls and its test are deleted. A crash now fails CI.

**Test.** `TestGoroutinesRunExpiredTimersConcurrently` still guards against the crash.

**Cost.** None.
