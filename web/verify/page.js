// Shows the outcome of wasm/main.go. Text from a file is only ever assigned to textContent.
/* global Go, shredstore */

/**
 * @typedef {{name: string, seal_store: "file" | "tpm" | "swtpm"}} Signer
 * @typedef {{user: string, existed: boolean, requested_at: string, completed_at: string,
 *   only_tpms: boolean, signers: Signer[], member_count: number}} Result
 * @typedef {{failure?: keyof typeof FAILURE_TEXTS, detail?: string, fingerprint?: string, result?: Result}} Outcome
 * @typedef {{name: string, bytes: Uint8Array}} LoadedFile
 * @typedef {{receipt?: LoadedFile, trust?: LoadedFile}} FileSelection
 */

const FAILURE_TEXTS = {
  altered: ["This receipt is not valid", "Its content does not match the signatures of the servers in this trust file. It was changed, damaged or forged, and proves nothing. Ask the service for a new copy."],
  wrong_cluster: ["This receipt is from a different system", "The receipt and the trust file do not belong together, so nothing is proven. Check that both come from the same service."],
  no_majority: ["This receipt is not valid", "Too few of the servers that this trust file accepts have signed it, so it proves nothing. Ask the service for a new copy."],
  malformed_receipt: ["This file is not a readable receipt", "It is another kind of file, or it is incomplete or was edited. Choose the receipt exactly as you got it."],
  no_receipt: ["This file has no receipt yet", "It describes an erasure that was not complete when the file was saved. Ask the service for the receipt once it is."],
  malformed_trust: ["This file is not a readable trust file", "It is another kind of file, or it is incomplete or was edited. Download the trust file again."],
  trust_as_receipt: ["That is a trust file, not a receipt", "Choose it in step 2, and your receipt in step 1."],
  receipt_as_trust: ["That is a receipt, not a trust file", "Choose it in step 1, and the service's trust file in step 2."],
  too_many_files: ["That is more than two files", "Nothing was verified. Drop one receipt and the service's trust file."],
  internal: ["The check could not run", "Nothing was verified. Choose the files again, or try a current web browser."],
};

const SEAL_STORE_TEXTS = { tpm: "security chip (TPM)", file: "ordinary file", swtpm: "simulated chip, stored in ordinary files" };

/** @param {string} id @returns {HTMLElement} */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id @param {string} text */
function setText(id, text) {
  getElement(id).textContent = text;
}

async function loadVerifier() {
  const compressed = Uint8Array.from(atob(getElement("module").textContent ?? ""), (character) => character.charCodeAt(0));
  const module = await new Response(new Blob([compressed]).stream().pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
  const go = new Go();
  // run returns to the caller once main has defined the global and blocks.
  go.run((await WebAssembly.instantiate(module, go.importObject)).instance);
  getElement("startup").hidden = true;
}

/** Reads at most one byte more than the verifier accepts. @param {File} file @returns {Promise<LoadedFile>} */
async function loadFile(file) {
  return { name: file.name, bytes: new Uint8Array(await file.slice(0, shredstore.maxDocumentBytes + 1).arrayBuffer()) };
}

/** @param {string} className @param {string} headline @param {string} explanation @param {string} [detail] */
function showVerdict(className, headline, explanation, detail = "") {
  setText("headline", headline);
  setText("explanation", explanation);
  setText("detail", detail);
  getElement("account").hidden = true;
  getElement("technical").hidden = !detail;
  Object.assign(getElement("verdict"), { className: `verdict ${className}`, hidden: false });
}

/** @param {string} timestamp in RFC 3339 */
function formatTime(timestamp) {
  return new Date(timestamp).toLocaleString("en-GB", { dateStyle: "long", timeStyle: "long" });
}

/** @param {Result} result */
function showResult(result) {
  if (result.existed) {
    showVerdict("valid", "Valid receipt: the account's data was erased",
      `The erasure was completed on ${formatTime(result.completed_at)}. Check that this ID is yours, and compare the fingerprint below.`);
  } else {
    showVerdict("warning", "Genuine receipt, but nothing was erased", "There never was an account with this ID.");
  }
  setText("user", result.user);
  getElement("account").hidden = false;
  setText("requested-at", formatTime(result.requested_at));
  setText("completed-at", formatTime(result.completed_at));
  setText("signer-count", `${result.signers.length} of ${result.member_count}`);
  getElement("signers").replaceChildren(...result.signers.map((signer) =>
    Object.assign(document.createElement("li"), { textContent: `${signer.name}: ${SEAL_STORE_TEXTS[signer.seal_store]}` })));
  getElement("existed").hidden = !result.existed;
  getElement("never-existed").hidden = result.existed;
  getElement("without-tpm").hidden = result.only_tpms || !result.existed;
  getElement("result").hidden = false;
}

const FILE_KINDS = /** @type {const} */ (["receipt", "trust"]);

/** @param {FileSelection} files @returns {Outcome} an outcome that is empty without a trust file */
function checkFiles({ trust, receipt }) {
  if (!trust) return {};
  return {
    ...JSON.parse(shredstore.inspectTrust(trust.bytes)),
    ...(receipt && JSON.parse(shredstore.verifyReceipt(trust.bytes, receipt.bytes))),
  };
}

/** Tells the trust file from the receipt by content. @param {LoadedFile[]} files @returns {FileSelection} */
function assignFiles([first, second]) {
  /** @type {Outcome[]} */
  const [firstOutcome, secondOutcome] = [first, second].map((file) => JSON.parse(shredstore.inspectTrust(file.bytes)));
  const isTrustFirst = firstOutcome.fingerprint || secondOutcome.failure === "receipt_as_trust";
  return isTrustFirst ? { trust: first, receipt: second } : { trust: second, receipt: first };
}

/** @param {Outcome} outcome */
function showOutcome(outcome) {
  for (const kind of FILE_KINDS) setText(`${kind}-name`, selection[kind]?.name ?? "No file chosen");
  setText("fingerprint", outcome.fingerprint ?? "");
  getElement("trust").hidden = !outcome.fingerprint;
  if (outcome.failure) {
    const [headline, explanation] = FAILURE_TEXTS[outcome.failure];
    showVerdict("invalid", headline, explanation, outcome.detail);
  } else if (outcome.result) {
    showResult(outcome.result);
  } else {
    showVerdict("incomplete", "Not checked yet", outcome.fingerprint ? "Now choose your receipt." : "Now choose the service's trust file.");
    return;
  }
  getElement("verdict").scrollIntoView({ block: "nearest" });
}

/** @type {FileSelection} */
let selection = {};
let updateCount = 0;
let lastUpdate = Promise.resolve();
const verifierLoaded = loadVerifier();

/**
 * Hides the verdict, runs changeSelection after all earlier changes, and shows the new outcome.
 * @param {() => Promise<Outcome | void>} changeSelection returns an outcome if it refuses the change
 */
function updatePage(changeSelection) {
  const updateNumber = ++updateCount;
  for (const id of ["verdict", "trust", "result"]) getElement(id).hidden = true;
  lastUpdate = lastUpdate.then(async () => {
    /** @type {Outcome} */
    let outcome;
    try {
      history.replaceState(null, "");
      await verifierLoaded;
      outcome = (await changeSelection()) ?? checkFiles(selection);
      history.replaceState(selection, "");
    } catch (error) {
      selection = {};
      outcome = { failure: "internal", detail: String(error) };
    }
    if (updateNumber === updateCount) showOutcome(outcome);
  });
}

/** @param {File[]} files @param {keyof FileSelection} kind the kind of a single file */
function selectFiles(files, kind) {
  if (files.length === 0) return;
  updatePage(async () => {
    if (files.length > FILE_KINDS.length) {
      selection = {};
      return { failure: "too_many_files" };
    }
    const loaded = await Promise.all(files.map(loadFile));
    selection = loaded.length === 1 ? { ...selection, [kind]: loaded[0] } : assignFiles(loaded);
  });
}

for (const kind of FILE_KINDS) {
  const input = /** @type {HTMLInputElement} */ (getElement(`${kind}-input`));
  input.addEventListener("change", () => {
    selectFiles(Array.from(input.files ?? []), kind);
    // A browser fires no change event for the path that is selected already, whatever it now contains.
    input.value = "";
  });
}
document.addEventListener("dragover", (event) => event.preventDefault());
// A single file that is dropped anywhere but on the trust file's zone is the receipt.
document.addEventListener("drop", (event) => {
  event.preventDefault();
  const isTrustZone = getElement("trust-zone").contains(/** @type {Node} */ (event.target));
  selectFiles(Array.from(event.dataTransfer?.files ?? []), isTrustZone ? "trust" : "receipt");
});
// Back checks the same bytes again. A reload starts afresh, because the files may have changed.
const [navigationEntry] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
if (navigationEntry?.type === "back_forward" && history.state) {
  selection = history.state;
  updatePage(async () => {});
} else {
  history.replaceState(null, "");
}
