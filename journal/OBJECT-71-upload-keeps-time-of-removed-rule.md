# OBJECT-71: a removed rule still aborted multipart uploads

- **Found by** an independent tester of the recorded leads (K25). An upload that began at another gateway just after the removal of a default rule was aborted after that rule's day. So was any upload that began before a removal.
- **Cause:** an upload and its parts stored a fixed time, from the rules that the gateway knew when it began.
- **Fix:** a time from a rule is a hint, as for versions. Leaders ignore it once the rules have changed, and a partition refuses a gateway's expiry by replaced defaults. The pass after a change stores the later of the old and the new time. A part has no name, so it takes the time of its upload.
- **Rejected:** `ChecksDefaults` on the first commit helps only the uploads that begin after the change. Applying shorter periods too would abort uploads that 0.6.0 promises to keep.
- **Test:** `TestChangedRulePostponesTheUploadsThatHaveBegun` in test/gateway, `TestRemovedDefaultRuleExpiresNoUpload` in internal/expiry, and the tester's script.
- **Cost:** a change of the rules reads the upload of each open part. Removing a default abort rule now waits for every partition, like removing an expiration. Uploads that began before the upgrade keep their fixed times.
- **A fault of the first fix,** found by an independent tester of it: a restore cleared the hint, so an upload under a rule of 30 days ended after the grace period of 7. A restore now keeps its time (`TestRestoredUploadKeepsItsAbortDate`).
