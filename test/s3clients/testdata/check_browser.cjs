// Uploads and downloads from a page of another origin. Usage: check_browser.cjs ENDPOINT BUCKET
const assert = require("node:assert/strict");
const { randomBytes } = require("node:crypto");
const { once } = require("node:events");
const http = require("node:http");
const { after, before, test } = require("node:test");
const s3 = require("@aws-sdk/client-s3");
const { createPresignedPost } = require("@aws-sdk/s3-presigned-post");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");
const { launchBrowser } = require("browser.cjs");

const [endpoint, Bucket] = process.argv.slice(2);
const client = new s3.S3Client({ endpoint });
const pageServer = http.createServer((_request, response) => {
  response.setHeader("Content-Type", "text/html; charset=utf-8");
  response.end('<form method="post" enctype="multipart/form-data"><input type="file" name="file"><input type="submit" name="upload"></form>');
});
let browser, origin;

before(async () => {
  await once(pageServer.listen(0, "127.0.0.1"), "listening");
  origin = `http://127.0.0.1:${pageServer.address().port}`;
  const CORSRules = [{ AllowedOrigins: [origin], AllowedMethods: ["GET", "PUT", "POST"], AllowedHeaders: ["*"], ExposeHeaders: ["ETag"] }];
  await client.send(new s3.PutBucketCorsCommand({ Bucket, CORSConfiguration: { CORSRules } }));
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  pageServer.close();
});

async function openPage(url) {
  // The cluster's certificate is self-signed.
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(120_000);
  await page.goto(url);
  return page;
}

async function readObject(Key) {
  const stored = await client.send(new s3.GetObjectCommand({ Bucket, Key }));
  return Buffer.from(await stored.Body.transformToByteArray());
}

test("an HTML form uploads a file and is redirected", async () => {
  const photo = randomBytes(3_000_000);
  const form = await createPresignedPost(client, { Bucket, Key: "photos/${filename}", Fields: { success_action_redirect: `${origin}/done` } });
  const page = await openPage(origin);
  await page.evaluate(({ url, fields }) => {
    document.forms[0].action = url;
    for (const [name, value] of Object.entries(fields)) {
      document.forms[0].prepend(Object.assign(document.createElement("input"), { type: "hidden", name, value }));
    }
  }, form);
  await page.setInputFiles("[type=file]", { name: "żółw 1.jpg", mimeType: "image/jpeg", buffer: photo });
  await Promise.all([page.waitForURL(`${origin}/done?*`), page.click("[type=submit]")]);
  assert.equal(new URL(page.url()).searchParams.get("key"), "photos/żółw 1.jpg");
  assert.ok(photo.equals(await readObject("photos/żółw 1.jpg")));
});

test("a script reads the result of a form, also when the policy refuses it", async () => {
  const form = await createPresignedPost(client, { Bucket, Key: "posted", Conditions: [["content-length-range", 1, 200_000]] });
  const page = await openPage(origin);
  const postFile = (size) =>
    page.evaluate(async ({ url, fields, size }) => {
      const body = new FormData();
      Object.entries(fields).forEach(([name, value]) => body.append(name, value));
      body.append("file", new Blob([new Uint8Array(size)]));
      const response = await fetch(url, { method: "POST", body });
      return [response.status, /<Code>(\w+)/.exec(await response.text())?.[1] ?? typeof response.headers.get("ETag")];
    }, { ...form, size });
  assert.deepEqual(await postFile(200_000), [204, "string"]);
  assert.deepEqual(await postFile(3_000_000), [400, "EntityTooLarge"]);
  assert.equal((await readObject("posted")).length, 200_000);
});

test("only an allowed origin passes the preflight of a presigned PUT", async () => {
  const putURL = await getSignedUrl(client, new s3.PutObjectCommand({ Bucket, Key: "note" }));
  const getURL = await getSignedUrl(client, new s3.GetObjectCommand({ Bucket, Key: "note" }));
  const writeAndRead = async (pageURL) =>
    (await openPage(pageURL)).evaluate(async ([putURL, getURL]) => {
      await fetch(putURL, { method: "PUT", body: location.origin, headers: { "Content-Type": "text/markdown" } });
      return (await fetch(getURL)).text();
    }, [putURL, getURL]);
  assert.equal(await writeAndRead(origin), origin);
  await assert.rejects(writeAndRead(origin.replace("127.0.0.1", "localhost")), /Failed to fetch/);
  assert.equal(String(await readObject("note")), origin);
});
