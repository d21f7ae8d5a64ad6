# ERASE-16: an unsigned If-Range widened a signed range

**Found by** an independent tester of access control.

**Symptom.** A URL presigned for one `Range` returned the whole object when its holder added `If-Range: "other"`.

**Cause.** `selectRange` fell back to the whole object whatever the signature covered.

**Fix.** If the signature covers `Range`, as a header or a parameter, and not `If-Range`, a mismatch gets 412.

**Test.** `testIfRangeKeepsSignedRange` in test/gateway.

**Cost.** None.

Ignoring the unsigned header would have let a resumed download join bytes of two versions.
