// Starts the Chromium on PATH for a test. Scripts load it with require("browser.cjs").
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

/** @returns {Promise<import("playwright-core").Browser>} a headless browser that resolves only loopback names */
function launchBrowser() {
  return chromium.launch({
    executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.*"],
  });
}

module.exports = { launchBrowser };
