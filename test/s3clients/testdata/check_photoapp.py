"""Take two accounts through the example in client/examples/photoapp, which must be on PYTHONPATH."""

import io
import json
import sqlite3
import tempfile
import threading
import unittest
import urllib.error
import zipfile

import boto3
from helpers import post_form, run_shredstore, send_request
from photoapp import Phone, PhotoApp, ThumbnailWorker


class PhotoAppTest(unittest.TestCase):
    def test_account_from_sign_up_to_return(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        halina, marek = app.sign_up("Halina@example.test"), app.sign_up("marek@example.test")
        self.assertEqual(app.sign_up("halina@example.test"), halina)

        (shared_id, shared_form), (trashed_id, trashed_form) = app.create_upload_form(halina), app.create_upload_form(halina)
        self.assertEqual([post_form(shared_form, "photo"), post_form(trashed_form, ""), post_form(trashed_form, "blurred")], [204, 400, 204])
        preflight = {"Origin": "https://app.example.com", "Access-Control-Request-Method": "POST"}
        self.assertEqual(send_request(shared_form["url"], "OPTIONS", None, preflight)[0], 200)
        app.move_to_trash(halina, trashed_id)
        self.assertIn('rule-id="trash"', app.s3.head_object(Bucket=halina, Key=f"trash/{trashed_id}")["Expiration"])

        issued = app.create_phone_credentials(halina)
        phone = boto3.Session(issued["AccessKeyId"], issued["SecretAccessKey"], issued["SessionToken"]).client("s3")
        phone.put_object(Bucket=halina, Key="notes/../a", Body=b"note", Tagging="pinned=yes")
        self.assertRaisesRegex(phone.exceptions.ClientError, "AccessDenied", phone.put_object, Bucket=marek, Key="notes/a")
        self.assertEqual(app.get_used_bytes(halina), len("photo" + "blurred" + "note"))
        self.assertEqual(run_shredstore("user", "usage", halina)["objects"], 3)

        token = app.share_photo(halina, shared_id)
        link = app.open_share(token)
        self.assertEqual(send_request(link)[2], b"photo")

        exported = io.BytesIO()
        app.export_user(halina, exported)
        with zipfile.ZipFile(exported) as archive:
            contents = [(entry["key"], archive.read(entry["file"]), len(entry["tags"])) for entry in json.loads(archive.read("index.json"))]
        self.assertEqual(contents, [("notes/../a", b"note", 1), (f"photos/{shared_id}", b"photo", 0), (f"trash/{trashed_id}", b"blurred", 0)])

        app.close_account(halina)
        for _ in range(4):  # Each call waits up to 30 s for a missing receipt.
            app.process_closures()
        with tempfile.NamedTemporaryFile("w") as receipt:
            receipt.write(app.database.execute("SELECT receipt FROM closures").fetchone()[0])
            receipt.flush()
            run_shredstore("receipt", "verify", receipt.name, "--user", halina)
        self.assertEqual((app.open_share(token), send_request(link)[0], post_form(shared_form, "photo")), (None, 410, 410))
        self.assertRaisesRegex(phone.exceptions.ClientError, "UserErased", phone.get_object, Bucket=halina, Key="notes/../a")

        returned = app.sign_up("halina@example.test")
        self.assertNotEqual(returned, halina)
        self.assertEqual(app.get_used_bytes(returned), 0)

    def test_two_phones_follow_each_other(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        user_id = app.sign_up("traveller@example.test")
        first, second = (Phone(app.endpoint, user_id, app.create_phone_credentials(user_id)) for _ in range(2))
        first.s3.put_object(Bucket=user_id, Key="notes/a", Body=b"tickets")
        app.s3.put_object(Bucket=user_id, Key="photos/a", Body=b"photo")
        for phone in (first, second):
            phone.synchronize()
            self.assertEqual(phone.notes, {"notes/a": b"tickets"})
        threading.Timer(0.2, lambda: second.s3.delete_object(Bucket=user_id, Key="notes/a")).start()
        first.synchronize(wait_seconds=60)
        self.assertEqual(first.notes, {})

    def test_backup_of_a_caption_is_unreadable_after_the_receipt(self):
        app, restored = PhotoApp(sqlite3.connect(":memory:")), PhotoApp(sqlite3.connect(":memory:"))
        user_id = app.sign_up("writer@example.test")
        app.save_caption(user_id, "a", "Żółw at the sea")
        app.database.backup(restored.database)
        self.assertEqual(restored.read_caption(user_id, "a"), "Żółw at the sea")
        self.assertNotIn(b"at the sea", restored.database.serialize())
        app.close_account(user_id)
        for _ in range(4):  # Each call waits up to 30 s for a missing receipt.
            app.process_closures()
        self.assertIsNotNone(app.database.execute("SELECT receipt FROM closures").fetchone()[0])
        self.assertRaises(restored.kms.exceptions.NotFoundException, restored.read_caption, user_id, "a")

    def test_move_to_trash_can_be_repeated(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        user_id = app.sign_up("editor@example.test")
        app.s3.put_object(Bucket=user_id, Key="photos/a", Body=b"edited")
        for _ in range(2):  # The second call is a retry after a lost response.
            app.move_to_trash(user_id, "a")
        self.assertEqual([entry["Key"] for entry in app.s3.list_objects_v2(Bucket=user_id)["Contents"]], ["trash/a"])
        self.assertEqual(app.s3.get_object(Bucket=user_id, Key="trash/a")["Body"].read(), b"edited")
        self.assertRaises(app.s3.exceptions.ClientError, app.move_to_trash, user_id, "unknown")

    def test_thumbnails_follow_the_photos(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        user_id, full_user_id, closed_user_id = (app.sign_up(f"photographer-{index}@example.test") for index in range(3))
        worker, phone = ThumbnailWorker(app, lambda photo: photo[:3]), Phone(app.endpoint, user_id, app.create_phone_credentials(user_id))

        def read_thumbnails():
            listed = phone.s3.list_objects_v2(Bucket=user_id, Prefix="thumbnails/").get("Contents", [])
            return {entry["Key"]: phone.s3.get_object(Bucket=user_id, Key=entry["Key"])["Body"].read() for entry in listed}

        app.s3.put_object(Bucket=user_id, Key="photos/a", Body=b"mountain")
        worker.process_changes()
        self.assertEqual(read_thumbnails(), {"thumbnails/a": b"mou"})
        app.set_plan(full_user_id, len("sunset"))
        for owner in (user_id, full_user_id, closed_user_id):
            app.s3.put_object(Bucket=owner, Key="photos/b", Body=b"sunset")
        self.assertEqual(post_form(app.create_upload_form(full_user_id)[1], "x"), 403)
        app.move_to_trash(user_id, "a")
        app.call_shredstore("POST", "erasures", {"users": [closed_user_id]})
        worker.process_changes(wait_seconds=60)
        worker.process_user(closed_user_id)
        self.assertEqual(read_thumbnails(), {"thumbnails/b": b"sun"})
        self.assertEqual(app.get_used_bytes(full_user_id), len("sunset"))
        self.assertRaisesRegex(phone.s3.exceptions.ClientError, "AccessDenied", phone.s3.put_object, Bucket=user_id, Key="thumbnails/b")

    def test_worker_skips_users_without_a_bucket(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        worker, user_id = ThumbnailWorker(app, lambda photo: photo), app.sign_up("deleted-bucket@example.test")
        app.s3.delete_bucket(Bucket=user_id)
        worker.process_user(user_id)
        worker.process_user("never-created")

    def test_closure_of_an_unknown_id_stays_open(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        app.close_account("u-of-another-cluster")
        for _ in range(2):
            self.assertRaisesRegex(LookupError, "never existed", app.process_closures)
        self.assertEqual(dict(app.database.execute("SELECT user_id, receipt FROM closures")), {"u-of-another-cluster": None})

    def test_all_erasures_are_requested_before_the_first_wait(self):
        app = PhotoApp(sqlite3.connect(":memory:"))
        for index in range(3):
            app.close_account(app.sign_up(f"closed-{index}@example.test"))
        paths, call_shredstore = [], app.call_shredstore
        app.call_shredstore = lambda method, path, document=None: paths.append(path) or call_shredstore(method, path, document)
        app.process_closures()
        self.assertEqual(paths[:3], ["erasures"] * 3)

    def test_exhausted_quota_does_not_prevent_the_storage_of_receipts(self):
        def call_with_quota(_method, path, document):
            if path != "erasures":
                return {"erasures": [{"user": "accepted", "state": "complete", "receipt": {}}, {"user": "refused", "state": "not_requested"}]}
            if document["users"] == ["refused"]:
                raise urllib.error.HTTPError(path, 429, "QuotaExceeded", {}, None)
            return {}

        app = PhotoApp(sqlite3.connect(":memory:"))
        app.close_account("accepted")
        app.close_account("refused")
        app.call_shredstore = call_with_quota
        self.assertRaisesRegex(urllib.error.HTTPError, "429", app.process_closures)
        self.assertEqual(dict(app.database.execute("SELECT user_id, receipt FROM closures")), {"accepted": "{}", "refused": None})


if __name__ == "__main__":
    unittest.main()
