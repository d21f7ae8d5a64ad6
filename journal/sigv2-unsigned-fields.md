# What a SigV2 URL leaves unsigned

boto3 and the JavaScript SDK v2 presign with SigV2 by default, so such URLs must keep working. Their holder could change these things:

| Field | Options | Choice |
|---|---|---|
| `Cache-Control`, `Content-Disposition`, `Content-Language`, `Expires` | Refuse, or drop | Drop. A refusal was written first, but the JavaScript SDK v2 puts these into its default URLs, so every upload of such an app would have failed. |
| `Content-Encoding` | The same | Refuse. Dropping it would make readers misread the content. |
| Unicode white space around a signed value | | Refuse. The signature omitted it, and the object kept it. |
| The header of `migrate` | | Refuse in every presigned URL and form |
| `versionId` within a signed file name | Accept, or refuse the pair | Refuse `versionId` beside any override. It could reveal a deleted version. |
| `Range` and conditions | | Keep. They only narrow the request, and dropping a condition could lose a write. |

## What no server can fix

The metadata `a` with the value `1\nx-amz-meta-b:2` has the same string to sign as the two fields `a=1` and `b=2`. The gateway refuses the first form, but the holder can send the second,
which is byte for byte the request of an app that signed both. A rule that refuses it refuses every URL with two metadata fields. The same holds for two overrides.
It needs an app that signs a client's text unchecked, and affects only the signed object. The manual states it as a limit.

**Test:** `TestLegacyURLGrantsOnlyWhatWasSigned` in s3api.
