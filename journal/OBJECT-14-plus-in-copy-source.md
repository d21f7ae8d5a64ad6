# OBJECT-14: a plus sign in a copy source selected another object

**Found by** an independent tester of S3 clients.

**Symptom.** A source that was encoded as a query value, such as `my+note`, got 404 or copied the object with a plus sign.

**Cause.** The header was decoded like a request path.

**Fix.** `+` is a space there.

**Test.** `testCopySourceReadsPlusAsSpace` in test/gateway.

**Cost.** A program that sends a key's plus sign unencoded must send `%2B`.

Amazon S3 was not tested. Three reports show that it answers `NoSuchKey` for an unencoded plus sign in the header: aws/aws-sdk-js issue 1821, aws/aws-cli issue 614 and aws/aws-sdk-php issue 236. That it reads a space is inferred.
