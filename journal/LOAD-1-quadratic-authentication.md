# LOAD-1: requests with a wrong signature starved a gateway

- **Found by** an independent tester of access control. Requests with 5,200 names in `SignedHeaders` cost 150 ms of CPU each and needed no secret. Every write of another user failed.
- **Cause:** the check for repeated names was quadratic, and preceded the check of the signature. So were the coverage of `x-amz-*` headers, the canonical headers, parameters
  that stand for headers, and two loops of Signature Version 2.
- **Fix:** all of them search sorted fields or a map. Two other costs before authentication went too: a regular expression that could scan a form's header eight times, and
  CORS rules that compared every requested header before the origin.
- **Rejected:** a limit on the number of names. 2 KiB of user metadata can have hundreds of them.
- **Test:** `TestWrongSignatureCostsTimeInProportionToItsSize` compares the CPU time for one field among 100 and among 10,000.
- **Cost:** each request sorts its headers. Not measured.
