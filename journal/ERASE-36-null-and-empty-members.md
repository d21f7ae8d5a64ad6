# ERASE-35, ERASE-36, OBJECT-69: a null, empty or invalid member widened a request

- **Found by:** independent testers of holds and of backup copies, and a design review.
- **Symptom:** `"users": null` cancelled every erasure of a key, a null policy member turned both backups off, and `"prefix": ""` reverted a whole user. `"if_match": null` or a repeated
  member dropped a batch's condition, and `"not_before": null` erased at once. An empty reference, or two in Latin-1, released another case's hold.
- **Cause:** encoding/json takes null for an absent member and replaces invalid text, and each handler had to notice an empty value by itself. Batches had their own decoder.
- **Fix:** `strictjson` scans a document before decoding it, and refuses null, repeated members and invalid text. Batches use it. The wrapper of all admin routes also refuses `""`, `[]`, `{}` and
  Go's zero time, except for the members that `routeRules` lists. The Go client refuses invalid UTF-8 in any body.
- **Same mistake elsewhere:** an empty `Policy` of AssumeRole, an empty or repeated idempotency key, position or delay header, a repeated query parameter, and members sent to a change that reads no body
  are refused too. So is a new hold whose reference has U+FFFD, which earlier Go clients send for invalid bytes.
- **Test:** `TestNullEmptyRepeatedAndInvalidMembersAreRefused` sets each member of each route's type in turn, and `TestEveryRouteWithABodyIsListed` fails for a route without a type.
  `TestBatchRefusesNullAndRepeatedMembers`, `TestAssumeRoleRefusesAPolicyWithoutAValue` and `TestTextThatIsNotUTF8IsNotSent` cover the rest.
- **Cost:** a client that encodes unset members as null must omit them. The lists that earlier Go clients send as null, and their null body for reading the policy, stay valid.
- **Not changed:** `BatchOperation.IfMatch` of the Go client is a string, so an empty one cannot be told from none without breaking every caller.

An independent tester of the fix found two more cases. Erasure requests of earlier clients could still share a reference that was not UTF-8, so that one cancellation ended both (`TestNewReferenceWithAReplacementCharacterIsRefused`). And an unset time with an offset, as .NET sends it, started an erasure at once. Both now get 400.
