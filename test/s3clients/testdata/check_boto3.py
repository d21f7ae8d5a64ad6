"""Exercise boto3 at its default settings. Usage: check_boto3.py ENDPOINT BUCKET"""

import datetime
import io
import json
import os
import sys
import time
import unittest

import boto3
from helpers import post_form, run_shredstore, send_request

ENDPOINT, BUCKET = sys.argv[1:]
KEY = 'notes/żółw 100%+<a>&"b"~.txt'
client = boto3.client("s3", endpoint_url=ENDPOINT)


def presign_url(operation, expiry_seconds=3600, **parameters):
    return client.generate_presigned_url(operation, {"Bucket": BUCKET, "Key": KEY, **parameters}, expiry_seconds)


class Boto3Test(unittest.TestCase):
    def test_managed_transfers(self):
        for size in (0, 1024, 9 << 20):
            body, downloaded = os.urandom(size), io.BytesIO()
            client.upload_fileobj(io.BytesIO(body), BUCKET, KEY, {"Metadata": {"camera-model": "X100"}})
            head = client.head_object(Bucket=BUCKET, Key=KEY)
            self.assertEqual(head["Metadata"], {"camera-model": "X100"})
            self.assertNotIn("ContentEncoding", head)
            client.copy({"Bucket": BUCKET, "Key": KEY}, BUCKET, "copy")
            client.download_fileobj(BUCKET, "copy", downloaded)
            self.assertTrue(downloaded.getvalue() == body, f"the copy of {size} bytes differs")

    def test_listing_with_control_characters(self):
        keys = ["list/\x01", "list/ ", "list/%20", "list/+", "list/ż"]
        for key in keys:
            client.put_object(Bucket=BUCKET, Key=key, Body=b"")
        pages = client.get_paginator("list_objects").paginate(Bucket=BUCKET, Prefix="list/", MaxKeys=2)
        self.assertEqual(list(pages.search("Contents[].Key")), keys)

    def test_modeled_errors(self):
        self.assertRaises(client.exceptions.NoSuchKey, client.get_object, Bucket=BUCKET, Key="absent")
        self.assertRaises(client.exceptions.NoSuchBucket, client.put_object, Bucket="never-created", Key=KEY, Body=bytes(9 << 20))

    def test_presigned_urls(self):
        text_type = {"Content-Type": "text/plain"}
        put_url = presign_url("put_object", ContentType="text/plain", Metadata={"a": "b"})
        self.assertEqual(send_request(put_url, "PUT", b"note", text_type)[0], 200)
        get_url = presign_url("get_object", ResponseContentDisposition='attachment; filename="a&b"', ResponseCacheControl="no-store")
        status, headers, body = send_request(get_url)
        self.assertEqual(
            (status, body, headers["x-amz-meta-a"], headers["Content-Disposition"]),
            (200, b"note", "b", 'attachment; filename="a&b"'),
        )
        for altered in (
            (put_url, "PUT", b"note", {"Content-Type": "text/html"}),
            (put_url, "PUT", b"", {**text_type, "x-amz-copy-source": "other/key"}),
            (put_url + "&X-Amz-Copy-Source=other/key", "PUT", b"", text_type),
            (get_url, "DELETE"),
            (get_url + "&versionId=null",),
            (get_url.replace("notes", "other"),),
            (get_url.replace("Expires=", "Expires=9"),),
            (presign_url("get_object", expiry_seconds=-60),),
        ):
            self.assertEqual(send_request(*altered)[0], 403, altered)

    def test_cors(self):
        rules = [{"AllowedOrigins": ["https://app.test"], "AllowedMethods": ["PUT"], "AllowedHeaders": ["*"], "MaxAgeSeconds": 60}]
        preflight = {"Origin": "https://app.test", "Access-Control-Request-Method": "PUT"}
        client.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": rules})
        self.assertEqual(client.get_bucket_cors(Bucket=BUCKET)["CORSRules"], rules)
        status, headers, _ = send_request(presign_url("put_object"), "OPTIONS", None, preflight)
        self.assertEqual((status, headers["Access-Control-Allow-Origin"]), (200, "https://app.test"))
        client.delete_bucket_cors(Bucket=BUCKET)
        self.assertEqual(send_request(presign_url("put_object"), "OPTIONS", None, preflight)[0], 403)

    def test_lifecycle(self):
        rule = {
            "ID": "old versions",
            "Status": "Enabled",
            "Filter": {"Prefix": "notes/"},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 30},
            "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2},
        }
        tag, date = {"Key": "state", "Value": "trash"}, datetime.datetime(2999, 1, 1, tzinfo=datetime.UTC)
        rules = [
            rule,
            {"Status": "Enabled", "Filter": {"Tag": tag}, "Expiration": {"Days": 30}},
            {"Status": "Disabled", "Filter": {"And": {"Prefix": "a", "Tags": [tag], "ObjectSizeLessThan": 9}}, "Expiration": {"Date": date}},
            {"Status": "Enabled", "Filter": {"Prefix": ""}, "Expiration": {"ExpiredObjectDeleteMarker": True}},
        ]
        client.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": rules})
        self.assertEqual(client.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"], rules)
        client.delete_bucket_lifecycle(Bucket=BUCKET)
        with self.assertRaisesRegex(client.exceptions.ClientError, "NoSuchLifecycleConfiguration"):
            client.get_bucket_lifecycle_configuration(Bucket=BUCKET)

    def test_object_attributes(self):
        client.upload_fileobj(io.BytesIO(bytes(17 << 20)), BUCKET, "parts")
        attributes = client.get_object_attributes(
            Bucket=BUCKET, Key="parts", ObjectAttributes=["ObjectParts", "ObjectSize"], PartNumberMarker=1, MaxParts=1
        )
        parts = attributes["ObjectParts"]
        self.assertEqual(
            (attributes["ObjectSize"], parts["TotalPartsCount"], parts["IsTruncated"], parts["Parts"]),
            (17 << 20, 3, True, [{"PartNumber": 2, "Size": 8 << 20}]),
        )
        self.assertNotIn("ETag", attributes)

    def test_default_encryption(self):
        rule = {"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "AES256"}, "BucketKeyEnabled": False}
        client.put_bucket_encryption(Bucket=BUCKET, ServerSideEncryptionConfiguration={"Rules": [rule]})
        client.delete_bucket_encryption(Bucket=BUCKET)
        self.assertEqual(client.get_bucket_encryption(Bucket=BUCKET)["ServerSideEncryptionConfiguration"]["Rules"], [rule])
        rule["ApplyServerSideEncryptionByDefault"]["SSEAlgorithm"] = "aws:kms"
        with self.assertRaisesRegex(client.exceptions.ClientError, "NotImplemented"):
            client.put_bucket_encryption(Bucket=BUCKET, ServerSideEncryptionConfiguration={"Rules": [rule]})

    def test_presigned_post(self):
        tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
        form = client.generate_presigned_post(BUCKET, "posted/${filename}", {"tagging": tagging}, [{"tagging": tagging}])
        self.assertEqual(post_form(form, "photo"), 204)
        stored = client.get_object(Bucket=BUCKET, Key="posted/a.jpg")
        self.assertEqual((stored["Body"].read(), stored["TagCount"]), (b"photo", 1))

    def test_temporary_credentials(self):
        parent = run_shredstore("access-key", "create", "--permissions", "read,write")
        sts = boto3.Session(parent["id"], parent["secret"]).client("sts", "us-east-1", endpoint_url=ENDPOINT)
        statements = [
            {"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"], "Resource": f"arn:aws:s3:::{BUCKET}/phone/*"},
            {"Effect": "Allow", "Action": "s3:ListBucket", "Resource": f"arn:aws:s3:::{BUCKET}"},
        ]
        request = {"RoleArn": "arn:aws:iam::123456789012:role/app", "RoleSessionName": "phone", "Policy": json.dumps({"Statement": statements})}
        for _ in range(100):  # The new key reaches the gateway with its next lease.
            try:
                issued = sts.assume_role(**request)["Credentials"]
                break
            except sts.exceptions.ClientError:
                time.sleep(0.3)
        self.assertRaises(sts.exceptions.MalformedPolicyDocumentException, sts.assume_role, **{**request, "Policy": "{}"})
        scoped = boto3.Session(issued["AccessKeyId"], issued["SecretAccessKey"], issued["SessionToken"]).client("s3", endpoint_url=ENDPOINT)
        client.put_object(Bucket=BUCKET, Key="private")
        scoped.upload_fileobj(io.BytesIO(bytes(9 << 20)), BUCKET, "phone/video")
        self.assertEqual(post_form(scoped.generate_presigned_post(BUCKET, "phone/photo"), "photo"), 204)
        self.assertEqual(scoped.list_objects_v2(Bucket=BUCKET, Prefix="phone/")["KeyCount"], 2)
        batch = scoped.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "phone/video"}, {"Key": "private"}]})
        self.assertEqual([batch["Deleted"][0]["Key"], batch["Errors"][0]["Key"]], ["phone/video", "private"])
        for operation, parameters in (
            (scoped.list_objects_v2, {}),
            (scoped.get_object, {"Key": "private"}),
            (scoped.delete_object, {"Key": "phone/photo", "VersionId": "null"}),
        ):
            self.assertRaisesRegex(client.exceptions.ClientError, "AccessDenied", operation, Bucket=BUCKET, **parameters)

        url = scoped.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "phone/photo"})
        self.assertEqual(send_request(url)[2], b"photo")
        run_shredstore("access-key", "revoke", parent["id"])
        deadline = time.monotonic() + 60
        while send_request(url)[0] != 403:
            self.assertLess(time.monotonic(), deadline, "the credentials outlive their parent key")
            time.sleep(0.1)

    def test_bucket_tags(self):
        tags = [{"Key": "plan", "Value": "free"}]
        client.put_bucket_tagging(Bucket=BUCKET, Tagging={"TagSet": tags})
        self.assertEqual(client.get_bucket_tagging(Bucket=BUCKET)["TagSet"], tags)
        client.delete_bucket_tagging(Bucket=BUCKET)
        with self.assertRaisesRegex(client.exceptions.ClientError, "NoSuchTagSet"):
            client.get_bucket_tagging(Bucket=BUCKET)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
