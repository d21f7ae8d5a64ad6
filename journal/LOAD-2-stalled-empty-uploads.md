# LOAD-2: one user's idle connections made a gateway refuse other users

- **Found by** an independent tester of access control. After the heads of 2,000 aws-chunked uploads of 0 bytes, every write of another user got 503.
- **Cause:** an empty payload read its trailers while it held a ticket of the gateway's queue. The queue learned of its dominant owner only by refusing that owner, so the
  tickets of an owner who had stopped sending counted against everybody.
- **Fix:** `waitForClient` releases the ticket during that read. The queue notes its dominant owner at admission, which also covers any other long wait of one user.
- **Tests:** `TestEmptyUploadHoldsNoTicketWhileItWaitsForItsTrailers`, `TestOwnerWhoStoppedSendingCausesNoRefusalOfOthers`.
- **Cost:** none measured.
