# What real S3 clients need

## Problem

Unsupported requests must get 501 and never a silent success, while five clients must work at their default settings. The two pull in opposite directions.

## Allowlist against denylist

| Option | Outcome |
|---|---|
| Refuse the known unsupported subresources and headers, and ignore the rest, as S3 does | Rejected. S3 keeps adding operations that differ only by a query parameter, and `PUT /user/key?newOperation` would overwrite the object with that operation's XML. |
| Each operation lists the parameters and header groups that it accepts | Chosen. |

The cost appeared in the first real run: AWS CLI 2.36 sends `x-amz-object-annotation-directive` on every copy, so `aws s3 cp` between buckets failed with 501. Both of its values are now accepted, since no object has annotations. A new client default can break a client in the same way; the error names the header, and the fix is one line in `headerRules`.

## Wrong guesses

- **"Every current client signs with SigV4."** `generate_presigned_url` of boto3 1.43 produces SigV2 unless configured otherwise. `s3api/sigv2` accepts it for presigned object URLs only. SigV2 leaves most query parameters unsigned; here all must be signed, which is why bucket listings are excluded.
- **"S3 requests carry `x-amz-content-sha256`."** The AWS SDK's general-purpose signer, the natural tool for the admin API, signs the body's hash without sending it. The gateway then buffers the body, up to 4 MiB, to compute it.
- **"The server accepts a wrong secret."** The first bad-signature test stored its object. aws-sdk-go-v2 caches the signing key by access key ID, so a used client signed with the right key. The test now makes a new client.
- **"A completed upload is gone."** A client whose CompleteMultipartUpload response is lost retries it, and `NoSuchUpload` would report a committed write as failed. The retry now succeeds while that object is current.

## Verification before commit

Reporting a bad checksum at `io.EOF` is the usual design, but a backend that calls `io.ReadFull` for the declared size never reads the EOF and would commit. The read that would deliver the last byte verifies first, trailers included, and returns no bytes on failure.

## XML

`encoding/xml` replaces control characters with U+FFFD, so a listing would name a key that does not exist, and a sync tool would act on it. Responses use a small append-only writer that emits character references, as S3 does. Requests are still parsed by `encoding/xml`.

## Presigned SigV2 URLs

The string to sign joins raw values with line breaks and `&`. A Content-Type that held line breaks could therefore spell a second request, and the real expiry and path were absorbed by a later field. The reported case became a copy; an `x-` parameter could also absorb them, which allowed a write to any object. 0.2.0 had special-cased one absorption, `&versionId=`.

Turning SigV2 off would break default boto3 URLs. Instead the verifier accepts a request only if the string parses back to it: no line break in any field, no repeated field, only known parameters, and none inside another's value. An injected line then shifts the real expiry to a line where only a header or the path may stand. What the verifier cannot see is a signer that was itself given two fields in one value; the compatibility page lists what that still allows.

## Unsigned requests and key lookups

CORS rules are encrypted under the user's key, and a preflight has no signature.

| Option | Outcome |
|---|---|
| Verify the preflight of a presigned URL | Impossible in general: it lacks the values of the signed headers, and an SDK in a browser signs no URL. |
| Allow every preflight, and enforce the rules on the signed request | Rejected: a forbidden origin's write would then be executed, since non-browser clients send `Origin` too. |
| Answer from cached keys and the cluster default; otherwise 10 lookups a second that bypass the cache | Chosen. A flood can delay preflights only for uncached users who rely on rules of their own. |

## Speed of forms and temporary credentials

One client on loopback, with `go test ./test/gateway -run none -bench Operations/form -benchtime 1x`, on a 32-core Xeon that other work overloaded (load average about 60):

| Milliseconds | 1 KiB | 2 MiB | 128 MiB |
|---|---|---|---|
| POST form | 3.9 | 23 | 750 |
| PutObject, for comparison | 2.6 | 25 | 775 |
| GetObjectAttributes | 1.1 | 0.9 | 1.1 |

`AssumeRole` takes 0.1 to 0.3 ms.
