# OBJECT-4: replacing a default rule revived what it had expired

**Found by** an independent tester of S3 clients.

**Symptom.** Objects that every gateway had reported as `NoSuchKey` came back when the rule was replaced before the sweep reached them.

**Cause.** Reads evaluated a superseded time by the current rules only. The history had the times of earlier generations, but not their rules.

**Fix.** Replaced defaults are kept until a sweep completes, and a bucket's replaced settings until its pass does. A record is evaluated by each generation that it missed, in order. That also covers a bucket that gets its own rules during a sweep.

**Test.** `TestReplacedRulesKeepVersionsExpired` in internal/gateway.

**Cost.** New fields in the controller's state and in a bucket's configuration, which need cluster version 4.

Committing each expiry that a read derives was rejected: a listing would write thousands of records, and an object that nobody had read would still return.
