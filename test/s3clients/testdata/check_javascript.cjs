// Exercises the JavaScript SDKs v2 and v3. Usage: check_javascript.cjs ENDPOINT BUCKET
const assert = require("node:assert/strict");
const { createHash, randomBytes } = require("node:crypto");
const { test } = require("node:test");
const AWS = require("aws-sdk");
const s3 = require("@aws-sdk/client-s3");
const { AssumeRoleCommand, STSClient } = require("@aws-sdk/client-sts");
const { createPresignedPost } = require("@aws-sdk/s3-presigned-post");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

const [endpoint, Bucket] = process.argv.slice(2);
const Key = "notes/żółw 100%+<a>&\"b\"'(c)*~.txt";
const body = Buffer.from("note");
const client = new s3.S3Client({ endpoint });

// Each entry has an option of PutObject, and the header that stands for it.
const uploadOptions = [
  [{}, {}],
  [{ ContentType: "text/markdown; charset=utf-8" }, { "content-type": "text/markdown; charset=utf-8" }],
  [{ CacheControl: "private, max-age=60" }, { "cache-control": "private, max-age=60" }],
  [{ ContentDisposition: 'attachment; filename="a b.txt"' }, { "content-disposition": 'attachment; filename="a b.txt"' }],
  [{ ContentLanguage: "pl" }, { "content-language": "pl" }],
  [{ Metadata: { Camera: "X 100", lens: "23" } }, { "x-amz-meta-camera": "X 100", "x-amz-meta-lens": "23" }],
  [{ ContentMD5: createHash("md5").update(body).digest("base64") }, { "content-md5": createHash("md5").update(body).digest("base64") }],
  [{ ACL: "private", ServerSideEncryption: "AES256", StorageClass: "STANDARD" }, {}],
  [{ Tagging: "album=a" }, {}],
];
const downloadOptions = { ResponseContentDisposition: 'attachment; filename="a&b.txt"', ResponseContentType: "a/b", ResponseCacheControl: "no-store" };

async function expectStatus(request, status) {
  const response = await request;
  const content = Buffer.from(await response.arrayBuffer());
  assert.equal(response.status, status, `${response.url}: ${content.subarray(0, 500)}`);
  return { headers: response.headers, content };
}

// listHeaderSets returns the sets of headers with which a client may use a URL.
// isStored reports whether the signature covers a header, which is otherwise dropped.
async function checkPresignedURLs(presign, listHeaderSets, isStored = () => true) {
  for (const [options, headers] of uploadOptions) {
    const url = await presign("putObject", options);
    for (const sent of listHeaderSets(url, headers)) {
      await expectStatus(fetch(await presign("deleteObject", {}), { method: "DELETE" }), 204);
      await expectStatus(fetch(url, { method: "PUT", body, headers: sent }), 200);
      const stored = await expectStatus(fetch(await presign("getObject", {})), 200);
      assert.deepEqual(stored.content, body);
      assert.equal(stored.headers.get("x-amz-tagging-count"), options.Tagging ? "1" : null);
      for (const [name, value] of Object.entries(headers).filter(([name]) => name !== "content-md5")) {
        assert.equal(stored.headers.get(name), isStored(name) ? value : null, url);
      }
    }
  }
  const { headers } = await expectStatus(fetch(await presign("getObject", downloadOptions)), 200);
  assert.deepEqual(["content-disposition", "content-type", "cache-control"].map((name) => headers.get(name)), Object.values(downloadOptions));

  const { UploadId } = await client.send(new s3.CreateMultipartUploadCommand({ Bucket, Key }));
  const part = await expectStatus(fetch(await presign("uploadPart", { UploadId, PartNumber: 1 }), { method: "PUT", body }), 200);
  const MultipartUpload = { Parts: [{ PartNumber: 1, ETag: part.headers.get("etag") }] };
  await client.send(new s3.CompleteMultipartUploadCommand({ Bucket, Key, UploadId, MultipartUpload }));
}

function selectHeaders(headers, isSelected) {
  return Object.fromEntries(Object.entries(headers).filter(([name]) => isSelected(name)));
}

// selectSignedHeaders returns the headers that a SigV4 URL signs and does not contain.
function selectSignedHeaders(url, headers) {
  const query = new URL(url).searchParams;
  const names = query.get("X-Amz-SignedHeaders").split(";");
  const isInQuery = (name) => [...query.keys()].some((key) => key.toLowerCase() === name);
  return selectHeaders({ ...headers, "x-amz-server-side-encryption": "AES256" }, (name) => names.includes(name) && !isInQuery(name));
}

function postForm({ url, fields }, content) {
  const form = new FormData();
  Object.entries(fields).forEach(([name, value]) => form.append(name, value));
  form.append("file", new Blob([content]), "photo.jpg");
  return fetch(url, { method: "POST", body: form });
}

async function checkPresignedPost(presign) {
  // The sizes surround the limit of an inline body and the end of a chunk.
  for (const size of [0, 65536, 65537, 2 ** 21 - 1, 2 ** 21, 2 ** 21 + 1]) {
    const content = randomBytes(size);
    const form = await presign("uploads/${filename}", { "Content-Type": "image/jpeg" }, [["content-length-range", 0, size]]);
    await expectStatus(postForm(form, content), 204);
    await expectStatus(postForm(form, randomBytes(size + 1)), 400);
    await expectStatus(postForm({ ...form, fields: { ...form.fields, key: "elsewhere" } }, content), 403);
    const stored = await client.send(new s3.GetObjectCommand({ Bucket, Key: "uploads/photo.jpg" }));
    assert.ok(content.equals(await stored.Body.transformToByteArray()), `the file of ${size} bytes differs`);
    assert.deepEqual([stored.ContentType, stored.ETag], ["image/jpeg", `"${createHash("md5").update(content).digest("hex")}"`]);
  }
}

for (const signatureVersion of [undefined, "v4"]) {
  const legacy = new AWS.S3({ endpoint, s3ForcePathStyle: true, ...(signatureVersion && { signatureVersion }) });
  test(`v2 presigned URLs with signature version ${signatureVersion}`, () =>
    checkPresignedURLs(
      (operation, options) => legacy.getSignedUrl(operation, { Bucket, Key, ...options }),
      (url, headers) => (signatureVersion ? [selectSignedHeaders(url, headers), headers] : [{}, headers]),
      (name) => Boolean(signatureVersion) || name === "content-type" || name.startsWith("x-amz-"),
    ));
}

test("v2 uploads and forms", async () => {
  const legacy = new AWS.S3({ endpoint, s3ForcePathStyle: true });
  const content = randomBytes(11 << 20);
  await legacy.upload({ Bucket, Key, Body: content }).promise();
  await legacy.copyObject({ Bucket, Key: "copy", CopySource: encodeURIComponent(`${Bucket}/${Key}`) }).promise();
  assert.ok(content.equals((await legacy.getObject({ Bucket, Key: "copy" }).promise()).Body));
  await checkPresignedPost((key, fields, conditions) => {
    const form = legacy.createPresignedPost({ Bucket, Fields: fields, Conditions: [...conditions, ["starts-with", "$key", "uploads/"]] });
    return { url: form.url, fields: { ...form.fields, key } };
  });
});

test("v3 presigned URLs", () =>
  checkPresignedURLs(
    (operation, options) => getSignedUrl(client, new s3[`${operation[0].toUpperCase()}${operation.slice(1)}Command`]({ Bucket, Key, ...options })),
    // This SDK leaves Content-Type and Cache-Control out of the URL, so the client must send them.
    (url, headers) => [{ ...selectSignedHeaders(url, headers), ...selectHeaders(headers, (name) => !name.startsWith("x-amz-")) }],
  ));

test("v3 presigned uploads with each checksum algorithm", async () => {
  for (const ChecksumAlgorithm of ["CRC32", "CRC32C", "SHA1", "SHA256"]) {
    const url = await getSignedUrl(client, new s3.PutObjectCommand({ Bucket, Key, ChecksumAlgorithm }));
    await expectStatus(fetch(url, { method: "PUT", body }), 200);
  }
  const url = await getSignedUrl(client, new s3.PutObjectCommand({ Bucket, Key, ChecksumSHA256: randomBytes(32).toString("base64") }));
  await expectStatus(fetch(url, { method: "PUT", body }), 400);
});

test("v3 forms without Content-Length", async () => {
  for (const size of [10, (65 << 10) + 1, 2 << 20, 3_000_000]) {
    const content = randomBytes(size);
    const { url, fields } = await createPresignedPost(client, { Bucket, Key });
    const form = new FormData();
    for (const [name, value] of Object.entries({ ...fields, file: new Blob([content]) })) form.append(name, value);
    const encoded = new Response(form);
    await expectStatus(fetch(url, { method: "POST", headers: encoded.headers, body: encoded.body, duplex: "half" }), 204);
    const { Body } = await client.send(new s3.GetObjectCommand({ Bucket, Key }));
    assert(content.equals(await Body.transformToByteArray()));
  }
});

test("v3 forms with temporary credentials", async () => {
  const { Credentials } = await new STSClient({ endpoint }).send(new AssumeRoleCommand({ RoleArn: `arn:aws:s3:::${Bucket}/uploads/`, RoleSessionName: "test" }));
  const credentials = { accessKeyId: Credentials.AccessKeyId, secretAccessKey: Credentials.SecretAccessKey, sessionToken: Credentials.SessionToken };
  const scoped = new s3.S3Client({ endpoint, credentials });
  await checkPresignedPost((Key, Fields, Conditions) => createPresignedPost(scoped, { Bucket, Key, Fields, Conditions }));
  await expectStatus(postForm(await createPresignedPost(scoped, { Bucket, Key }), body), 403);
  await expectStatus(fetch(await getSignedUrl(scoped, new s3.GetObjectCommand({ Bucket, Key: "uploads/photo.jpg" }))), 200);
  await expectStatus(fetch(await getSignedUrl(scoped, new s3.GetObjectCommand({ Bucket, Key }))), 403);
});
