// Checks the layout of the HTML report on standard input, on a screen and on A4.
// It saves a screenshot and a PDF in $SHREDSTORE_SCREENSHOTS if that is set.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const path = require("node:path");
const { launchBrowser } = require("browser.cjs");

// A4 with margins of 1 cm is 718 CSS pixels wide.
const widths = { screen: 1024, print: 718 };

function findLayoutFaults() {
  const countLines = (element) => {
    const range = document.createRange();
    range.selectNodeContents(element);
    return range.getClientRects().length;
  };
  return [
    ...[...document.querySelectorAll("html, .rows")].filter((element) => element.scrollWidth > element.clientWidth),
    ...[...document.querySelectorAll(".plot th")].filter((label) => countLines(label) > 1),
  ].map((element) => element.outerHTML.slice(0, 60));
}

(async () => {
  const browser = await launchBrowser();
  try {
    const page = await browser.newPage();
    await page.setContent(fs.readFileSync(0, "utf8"));
    const directory = process.env.SHREDSTORE_SCREENSHOTS;
    if (directory) {
      await page.screenshot({ path: path.join(directory, "report.png"), fullPage: true });
      await page.pdf({ path: path.join(directory, "report.pdf"), format: "A4", margin: { top: "1cm", right: "1cm", bottom: "1cm", left: "1cm" } });
    }
    for (const [media, width] of Object.entries(widths)) {
      await page.emulateMedia({ media });
      await page.setViewportSize({ width, height: 800 });
      assert.deepEqual(await page.evaluate(findLayoutFaults), [], `elements overflow or wrap in ${media} media`);
    }
  } finally {
    await browser.close();
  }
})();
