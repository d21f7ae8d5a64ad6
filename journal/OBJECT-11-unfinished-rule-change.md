# OBJECT-11: a stored rule was never applied after its gateway died

**Found by** an independent tester of storage.

**Symptom.** GetBucketLifecycleConfiguration returned a rule, and the 20,000 objects that it expires were still served.

**Cause.** Only the request's own pass gave a time to versions that had none, and nothing recorded that it was unfinished.

**Fix.** The commit that stores the rules marks them as being applied. Until a complete pass removes the mark, reads evaluate versions without a time too. After 30 s, any gateway that serves the bucket finishes the pass, and so does a sweep.

**Test.** `TestRuleAppliesAfterItsGatewayDies` in test/gateway.

**Cost.** A second commit for each change, a flag in the cached policy, and cluster version 4. If no request or sweep visits the bucket, its expired objects keep their space. Unfinished rules count toward the 128 KiB of the configuration that replaces them.
