# OBJECT-80: a KMS ARN of another AWS partition got the answer for an erased user

- **Found by** an independent tester of platforms, with `arn:aws-cn:` and `arn:aws-us-gov:`.
- **Cause:** the pattern accepted only `arn:aws:`.
- **Fix:** it accepts any partition that starts with `aws`.
- **Test:** `TestKeyARNMayNameAnyAWSPartition` in internal/gateway/s3api, and the tester's script.
- **Cost:** none.
