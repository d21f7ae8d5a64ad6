// Usage: check_page.cjs DIRECTORY, which holds verify.html, cases.json and the files that it names.
// It saves screenshots in $SHREDSTORE_SCREENSHOTS if that is set.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const path = require("node:path");
const { pathToFileURL } = require("node:url");
const { launchBrowser } = require("browser.cjs");

const directory = process.argv[2];
const cases = JSON.parse(fs.readFileSync(path.join(directory, "cases.json")));
const devices = {
  phone: { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true },
  desktop: { viewport: { width: 1280, height: 800 } },
};

async function chooseFile(page, kind, name) {
  await page.setInputFiles(`#${kind}-input`, path.join(directory, name));
}

async function dropFile(page, kind, name) {
  const dataTransfer = await page.evaluateHandle(([bytes, name]) => {
    const transfer = new DataTransfer();
    transfer.items.add(new File([new Uint8Array(bytes)], name));
    return transfer;
  }, [[...fs.readFileSync(path.join(directory, name))], name]);
  await page.dispatchEvent(kind === "trust" ? "#trust-zone span" : "h1", "drop", { dataTransfer });
}

async function checkDevice(browser, deviceName, supplyFile) {
  const page = await browser.newPage({ ...devices[deviceName], offline: true, timezoneId: "Europe/Warsaw" });
  page.setDefaultTimeout(300_000);
  const url = pathToFileURL(path.join(directory, "verify.html")).href;
  const problems = [];
  page.on("request", (request) => request.url() === url || problems.push(`request for ${request.url()}`));
  page.on("console", (message) => problems.push(message.text()));
  page.on("pageerror", (error) => problems.push(error.message));
  await page.goto(url);
  await page.waitForSelector("#startup", { state: "hidden" });
  // One page serves every case, so that a remainder of the previous result is detected.
  for (const { Name, Trust, Receipt, Expected, Unexpected } of cases) {
    if (Trust) await supplyFile(page, "trust", Trust);
    await supplyFile(page, "receipt", Receipt);
    await page.waitForSelector("#verdict");
    await page.evaluate(() => (document.querySelector("details").open = true));
    const text = await page.innerText("main");
    for (const expected of Expected) assert(text.includes(expected), `${Name}: expected "${expected}" in:\n${text}`);
    for (const unexpected of Unexpected ?? []) assert(!text.includes(unexpected), `${Name}: unexpected "${unexpected}" in:\n${text}`);
    assert.equal(await page.locator("main img").count(), 0, `${Name}: text became markup`);
    assert(await page.evaluate(() => document.documentElement.scrollWidth) <= devices[deviceName].viewport.width, `${Name}: horizontal overflow`);
    if (process.env.SHREDSTORE_SCREENSHOTS && !Name.endsWith(".json")) {
      await page.screenshot({ path: path.join(process.env.SHREDSTORE_SCREENSHOTS, `${deviceName}-${Name}.png`), fullPage: true });
    }
  }
  assert.deepEqual(problems, []);
}

// The DevTools protocol passes real paths, so the browser treats the files as it treats a user's.
async function checkFileHandling(browser) {
  const page = await browser.newPage(devices.desktop);
  const session = await page.context().newCDPSession(page);
  const findPath = (name, kind) => path.join(directory, cases.find(({ Name }) => Name === name)[kind]);
  const [trustPath, receiptPath] = [findPath("valid", "Trust"), path.join(directory, "saved.json")];
  const choosePath = async (kind, file) => {
    const { result } = await session.send("Runtime.evaluate", { expression: `document.getElementById("${kind}-input")` });
    await session.send("DOM.setFileInputFiles", { objectId: result.objectId, files: [file] });
  };
  const dropPaths = async (files) => {
    await page.evaluate(() => scrollTo(0, 0));
    for (const type of ["dragEnter", "dragOver", "drop"]) {
      await session.send("Input.dispatchDragEvent", { type, x: 640, y: 40, data: { items: [], files, dragOperationsMask: 1 } });
    }
  };
  const waitForVerdict = (hasText) => page.locator("#verdict", { hasText }).waitFor();
  await page.goto(pathToFileURL(path.join(directory, "verify.html")).href);
  await page.waitForSelector("#startup", { state: "hidden", timeout: 300_000 });
  await choosePath("trust", trustPath);
  for (const [name, verdict] of [["valid", /Valid receipt/], ["altered", /not valid/], ["valid", /Valid receipt.*halina/s]]) {
    fs.copyFileSync(findPath(name, "Receipt"), receiptPath);
    await choosePath("receipt", receiptPath);
    await waitForVerdict(verdict);
  }
  await page.goto(pathToFileURL(trustPath).href);
  await page.goBack();
  await waitForVerdict(/Valid receipt/);
  for (const paths of [[trustPath, receiptPath], [receiptPath, trustPath]]) {
    await dropPaths([...paths, findPath("altered", "Receipt")]);
    await waitForVerdict(/more than two files/);
    await dropPaths(paths);
    await waitForVerdict(/Valid receipt/);
  }
}

(async () => {
  const browser = await launchBrowser();
  try {
    await checkFileHandling(browser);
    await checkDevice(browser, "phone", chooseFile);
    await checkDevice(browser, "desktop", dropFile);
  } finally {
    await browser.close();
  }
})();
