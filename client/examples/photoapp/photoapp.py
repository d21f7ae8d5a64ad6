"""The storage layer of a photo app. docs/guide/integration.md explains each method.

It reads AWS_ENDPOINT_URL, AWS_REGION and the access key from the environment.
"""

import contextlib
import json
import os
import shutil
import sqlite3
import ssl
import urllib.error
import urllib.parse
import urllib.request
import uuid
import zipfile
from collections.abc import Callable, Iterator
from http import HTTPStatus
from typing import IO, Any

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.exceptions import ClientError

MAX_PHOTO_BYTES = 25 << 20
LINK_SECONDS = 300
SCHEMA = """
CREATE TABLE IF NOT EXISTS accounts (email TEXT PRIMARY KEY, user_id TEXT NOT NULL UNIQUE);
CREATE TABLE IF NOT EXISTS shares (token TEXT PRIMARY KEY, user_id TEXT NOT NULL, photo_id TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS captions (user_id TEXT, photo_id TEXT, ciphertext BLOB NOT NULL, PRIMARY KEY (user_id, photo_id));
CREATE TABLE IF NOT EXISTS cursors (user_id TEXT PRIMARY KEY, cursor TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS closures (user_id TEXT PRIMARY KEY, receipt TEXT);
"""


class PhotoApp:
    """Keeps the accounts in database, and everything that they upload in Shredstore."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self.database = database
        self.database.executescript(SCHEMA)
        self.endpoint = os.environ["AWS_ENDPOINT_URL"]
        self.session = boto3.Session(region_name=os.environ["AWS_REGION"])
        config = Config(signature_version="s3v4", s3={"addressing_style": "path"})
        self.s3 = self.session.client("s3", endpoint_url=self.endpoint, config=config)
        self.sts = self.session.client("sts", endpoint_url=self.endpoint)
        self.kms = self.session.client("kms", endpoint_url=self.endpoint)

    def sign_up(self, email: str) -> str:
        """Return the account's user ID, which is random and new for each new account."""
        with self.database:
            self.database.execute("INSERT OR IGNORE INTO accounts VALUES (?, ?)", (email.lower(), f"u-{uuid.uuid4().hex}"))
        (user_id,) = self.database.execute("SELECT user_id FROM accounts WHERE email = ?", (email.lower(),)).fetchone()
        self.s3.create_bucket(Bucket=user_id)
        return str(user_id)

    def create_upload_form(self, user_id: str) -> tuple[str, Any]:
        """Return a new photo's ID, and the URL and fields with which a browser uploads it."""
        photo_id = uuid.uuid4().hex
        fields = {"Content-Type": "image/jpeg"}
        conditions = [fields, ["content-length-range", 1, MAX_PHOTO_BYTES]]
        return photo_id, self.s3.generate_presigned_post(user_id, f"photos/{photo_id}", dict(fields), conditions, LINK_SECONDS)

    def create_phone_credentials(self, user_id: str) -> Any:
        """Return credentials with which a phone changes this user's notes and reads her thumbnails, for an hour."""
        bucket = f"arn:aws:s3:::{user_id}"
        statements = [
            {"Effect": "Allow", "Action": "s3:*", "Resource": f"{bucket}/notes/*"},
            {"Effect": "Allow", "Action": "s3:GetObject", "Resource": f"{bucket}/thumbnails/*"},
            {"Effect": "Allow", "Action": "s3:ListBucket", "Resource": bucket},
        ]
        return self.sts.assume_role(RoleArn=bucket, RoleSessionName="phone", Policy=json.dumps({"Statement": statements}))["Credentials"]

    def set_plan(self, user_id: str, max_bytes: int) -> None:
        """Make uploads beyond max_bytes fail with QuotaExceeded, however they are sent. It needs the permission admin."""
        self.call_shredstore("POST", f"quotas/{user_id}", {"bytes": max_bytes})

    def save_caption(self, user_id: str, photo_id: str, caption: str) -> None:
        """Store a caption under the user's key, so that her receipt covers this database and its backups."""
        encrypted = self.kms.encrypt(KeyId=f"alias/{user_id}", Plaintext=caption.encode(), EncryptionContext={"caption": photo_id})
        with self.database:
            self.database.execute("INSERT OR REPLACE INTO captions VALUES (?, ?, ?)", (user_id, photo_id, encrypted["CiphertextBlob"]))

    def read_caption(self, user_id: str, photo_id: str) -> str | None:
        """Return the photo's caption, or None if it has none."""
        row = self.database.execute("SELECT ciphertext FROM captions WHERE user_id = ? AND photo_id = ?", (user_id, photo_id)).fetchone()
        if row is None:
            return None
        return str(self.kms.decrypt(KeyId=f"alias/{user_id}", CiphertextBlob=row[0], EncryptionContext={"caption": photo_id})["Plaintext"].decode())

    def move_to_trash(self, user_id: str, photo_id: str) -> None:
        """Move a photo below trash/, where a lifecycle rule expires it."""
        try:
            self.s3.rename_object(Bucket=user_id, Key=f"trash/{photo_id}", RenameSource=urllib.parse.quote(f"photos/{photo_id}"))
        except self.s3.exceptions.NoSuchKey:
            # An earlier call, whose response was lost, has moved it. This raises for an unknown photo.
            self.s3.head_object(Bucket=user_id, Key=f"trash/{photo_id}")

    def share_photo(self, user_id: str, photo_id: str) -> str:
        """Return a token that refers to the owner's photo. A copy would outlive the owner."""
        token = uuid.uuid4().hex
        with self.database:
            self.database.execute("INSERT INTO shares VALUES (?, ?, ?)", (token, user_id, photo_id))
        return token

    def open_share(self, token: str) -> str | None:
        """Return a short-lived URL to redirect the viewer to, or None if the share has ended."""
        share = self.database.execute("SELECT user_id, photo_id FROM shares WHERE token = ?", (token,)).fetchone()
        if share is None:
            return None
        parameters = {"Bucket": share[0], "Key": f"photos/{share[1]}", "ResponseCacheControl": "no-store"}
        return str(self.s3.generate_presigned_url("get_object", parameters, LINK_SECONDS))

    def export_user(self, user_id: str, output: IO[bytes]) -> None:
        """Write a ZIP file of every version, with an index of their names, metadata and tags."""
        index: list[dict[str, Any]] = []
        with zipfile.ZipFile(output, "w") as archive:
            for page in self.s3.get_paginator("list_object_versions").paginate(Bucket=user_id):
                for version in page.get("Versions", []):
                    reference = {"Bucket": user_id, "Key": version["Key"], "VersionId": version["VersionId"]}
                    stored = self.s3.get_object(**reference)
                    # A key is the user's text, and may contain "../", so it is not a file name.
                    file_name = f"objects/{len(index)}"
                    with archive.open(file_name, "w", force_zip64=True) as member:
                        shutil.copyfileobj(stored["Body"], member)
                    index.append({
                        "file": file_name, "key": version["Key"], "is_latest": version["IsLatest"],
                        "modified": version["LastModified"].isoformat(), "content_type": stored["ContentType"],
                        "metadata": stored["Metadata"], "tags": self.s3.get_object_tagging(**reference)["TagSet"],
                    })
            archive.writestr("index.json", json.dumps(index, indent=2))

    def close_account(self, user_id: str) -> None:
        """Record the closure in the transaction that removes the account, so that no crash loses it."""
        with self.database:
            self.database.execute("INSERT OR IGNORE INTO closures VALUES (?, NULL)", (user_id,))
            self.database.execute("DELETE FROM shares WHERE user_id = ?", (user_id,))
            self.database.execute("DELETE FROM captions WHERE user_id = ?", (user_id,))
            self.database.execute("DELETE FROM cursors WHERE user_id = ?", (user_id,))
            self.database.execute("DELETE FROM accounts WHERE user_id = ?", (user_id,))

    def process_closures(self) -> None:
        """Erase the closed accounts and store their receipts. Run it regularly; it is idempotent.

        It raises LookupError while a closed ID is one that the cluster never had. The receipt of such an ID proves
        nothing about the account's data, which may be in another cluster, so the closure stays open.
        """
        user_ids = [user_id for (user_id,) in self.database.execute("SELECT user_id FROM closures WHERE receipt IS NULL")]
        unknown_ids: list[str] = []
        try:
            # A receipt may take hours, so no request waits for an earlier one's.
            for user_id in user_ids:
                response = self.call_shredstore("POST", "erasures", {"users": [user_id]})
                unknown_ids += [user_id for erasure in response.get("erasures", []) if not erasure["existed"]]
        finally:
            # After an error, such as 429 for an exhausted daily quota, the accepted erasures still get receipts.
            self.store_receipts(user_ids)
        if unknown_ids:
            raise LookupError(f"the closed accounts {unknown_ids} never existed at {self.endpoint}")

    def store_receipts(self, user_ids: list[str]) -> None:
        """Store the receipt of each of user_ids whose erasure is complete and removed a key, after a wait of up to 30 s."""
        for start in range(0, len(user_ids), 1000):
            path = "receipts?wait=30s" if start == 0 else "receipts"
            for status in self.call_shredstore("POST", path, {"users": user_ids[start : start + 1000]})["erasures"]:
                if status["state"] == "complete" and status["receipt"].get("entry", {}).get("existed", True):
                    with self.database:
                        self.database.execute("UPDATE closures SET receipt = ? WHERE user_id = ?", (json.dumps(status["receipt"]), status["user"]))

    def get_used_bytes(self, user_id: str) -> int:
        """Return the size of the user's current objects."""
        return int(self.call_shredstore("GET", f"usage/{user_id}")["bytes"])

    def call_shredstore(self, method: str, path: str, document: object = None) -> Any:
        """Send a signed request to the API beside S3, and return its JSON response."""
        return send_signed_request(self.session, method, f"{self.endpoint}/_shredstore/v1/{path}", document)


class ThumbnailWorker:
    """Keeps thumbnails/ID for each photos/ID, in the same bucket, so that the owner's receipt covers it.

    A cursor is stored after its changes have been applied, and applying them twice is harmless.
    """

    ALL_USERS = ""  # The row of the table cursors for the feed of changed users.
    SKIPPED_CODES = ("UserErased", "UserSuspended", "NoSuchBucket")

    def __init__(self, app: PhotoApp, shrink_photo: Callable[[bytes], bytes]) -> None:
        self.app, self.shrink_photo = app, shrink_photo

    def process_changes(self, wait_seconds: int = 0) -> None:
        """Handle the users who have changed since the last call. If there is none, wait up to wait_seconds for one."""
        cursor, has_more = self.load_cursor(self.ALL_USERS), True
        while has_more:
            try:
                page = self.app.call_shredstore("GET", "changed-users?" + urllib.parse.urlencode({"after": cursor, "wait": f"{wait_seconds}s"}))
            except urllib.error.HTTPError as error:
                if error.code != HTTPStatus.CONFLICT:
                    raise
                cursor = ""
                continue
            # A new cursor starts now, so the earlier changes need a visit to every account.
            for user_id in page["users"] if cursor else [user_id for (user_id,) in self.app.database.execute("SELECT user_id FROM accounts")]:
                self.process_user(user_id)
            cursor, has_more, wait_seconds = page["cursor"], page["has_more"], 0
            self.store_cursor(self.ALL_USERS, cursor)

    def process_user(self, user_id: str) -> None:
        """Apply the user's changes under photos/, unless her account is closed, or her bucket is deleted or was never created."""
        try:
            for page in read_changes(self.app.session, self.app.endpoint, user_id, "photos/", self.load_cursor(user_id)):
                if page["is_restart"]:
                    self.recheck_thumbnails(user_id)
                for change in page["changes"]:
                    self.update_thumbnail(user_id, change["key"].removeprefix("photos/"))
                self.store_cursor(user_id, page["cursor"])
        except urllib.error.HTTPError as error:
            body = error.read()
            if not any(code.encode() in body for code in self.SKIPPED_CODES):
                raise
        except ClientError as error:
            if error.response["Error"]["Code"] not in self.SKIPPED_CODES:
                raise

    def recheck_thumbnails(self, user_id: str) -> None:
        """Visit every thumbnail, because a feed that starts again reports no deletion."""
        for page in self.app.s3.get_paginator("list_objects_v2").paginate(Bucket=user_id, Prefix="thumbnails/"):
            for entry in page.get("Contents", []):
                self.update_thumbnail(user_id, entry["Key"].removeprefix("thumbnails/"))

    def update_thumbnail(self, user_id: str, photo_id: str) -> None:
        """Store the thumbnail of the photo as it is now, or delete it if the photo is gone."""
        try:
            photo = self.app.s3.get_object(Bucket=user_id, Key=f"photos/{photo_id}")["Body"].read()
            self.app.s3.put_object(Bucket=user_id, Key=f"thumbnails/{photo_id}", Body=self.shrink_photo(photo))
        except ClientError as error:
            # A user whose quota is full gets no thumbnail, and must not stop the others.
            if error.response["Error"]["Code"] not in ("NoSuchKey", "QuotaExceeded"):
                raise
            self.app.s3.delete_object(Bucket=user_id, Key=f"thumbnails/{photo_id}")

    def load_cursor(self, user_id: str) -> str:
        """Return the stored cursor, or an empty one."""
        row = self.app.database.execute("SELECT cursor FROM cursors WHERE user_id = ?", (user_id,)).fetchone()
        return str(row[0]) if row else ""

    def store_cursor(self, user_id: str, cursor: str) -> None:
        """Replace the stored cursor. It holds no name, so it needs no encryption."""
        with self.app.database:
            self.app.database.execute("INSERT OR REPLACE INTO cursors VALUES (?, ?)", (user_id, cursor))


class Phone:
    """Keeps a copy of one user's notes, with the credentials of PhotoApp.create_phone_credentials."""

    def __init__(self, endpoint: str, user_id: str, issued: Any) -> None:
        self.endpoint, self.user_id = endpoint, user_id
        self.session = boto3.Session(issued["AccessKeyId"], issued["SecretAccessKey"], issued["SessionToken"], os.environ["AWS_REGION"])
        self.s3 = self.session.client("s3", endpoint_url=endpoint)
        self.notes: dict[str, bytes] = {}
        self.cursor = ""

    def synchronize(self, wait_seconds: int = 0) -> None:
        """Apply the changes since the last call. If there is none, wait up to wait_seconds for one."""
        for page in read_changes(self.session, self.endpoint, self.user_id, "notes/", self.cursor, wait_seconds):
            if page["is_restart"]:
                self.notes = {}
            for change in page["changes"]:
                self.notes.pop(change["key"], None)
                # A note that has been deleted meanwhile comes again in a later page.
                with contextlib.suppress(self.s3.exceptions.NoSuchKey):
                    if change["type"] == "put":
                        self.notes[change["key"]] = self.s3.get_object(Bucket=self.user_id, Key=change["key"])["Body"].read()
            self.cursor = page["cursor"]


def read_changes(session: boto3.Session, endpoint: str, user_id: str, prefix: str, cursor: str, wait_seconds: int = 0) -> Iterator[Any]:
    """Yield the pages of a user's change feed up to its end. With is_restart, the feed starts with every object."""
    has_more = True
    while has_more:
        query = urllib.parse.urlencode({"changes": "", "cursor": cursor, "prefix": prefix, "wait": f"{wait_seconds}s"})
        try:
            page = send_signed_request(session, "GET", f"{endpoint}/{user_id}?{query}")
        except urllib.error.HTTPError as error:
            if error.code != HTTPStatus.CONFLICT:
                raise
            cursor = ""  # It has expired.
            continue
        yield page | {"is_restart": not cursor}
        cursor, has_more, wait_seconds = page["cursor"], page["has_more"], 0


def send_signed_request(session: boto3.Session, method: str, url: str, document: object = None) -> Any:
    """Send a request that boto3 has no method for, and return its JSON response."""
    body = None if document is None else json.dumps(document).encode()
    request = AWSRequest(method, url, {"Content-Type": "application/json"}, body)
    S3SigV4Auth(session.get_credentials(), "s3", session.region_name).add_auth(request)
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    with urllib.request.urlopen(urllib.request.Request(request.url, body, dict(request.headers), method=method), context=context, timeout=120) as response:
        return json.load(response)
