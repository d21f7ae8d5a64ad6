"""Exercise boto3 at its default settings. Usage: check_boto3.py ENDPOINT BUCKET"""

import io
import os
import ssl
import sys
import unittest
import urllib.error
import urllib.request

import boto3

ENDPOINT, BUCKET = sys.argv[1:]
KEY = 'notes/żółw 100%+<a>&"b"~.txt'
client = boto3.client("s3", endpoint_url=ENDPOINT)


def send_request(url, method="GET", body=None, headers=None):
    """Return the status, headers and body of a request that has no credentials."""
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    request = urllib.request.Request(url, body, headers or {}, method=method)
    try:
        response = urllib.request.urlopen(request, context=context)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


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
        client.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]})
        self.assertEqual(client.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"], [rule])
        client.delete_bucket_lifecycle(Bucket=BUCKET)
        with self.assertRaisesRegex(client.exceptions.ClientError, "NoSuchLifecycleConfiguration"):
            client.get_bucket_lifecycle_configuration(Bucket=BUCKET)

    def test_bucket_tags(self):
        tags = [{"Key": "plan", "Value": "free"}]
        client.put_bucket_tagging(Bucket=BUCKET, Tagging={"TagSet": tags})
        self.assertEqual(client.get_bucket_tagging(Bucket=BUCKET)["TagSet"], tags)
        client.delete_bucket_tagging(Bucket=BUCKET)
        with self.assertRaisesRegex(client.exceptions.ClientError, "NoSuchTagSet"):
            client.get_bucket_tagging(Bucket=BUCKET)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
