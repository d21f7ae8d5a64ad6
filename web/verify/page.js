// Shows the outcome of wasm/main.go. Text from a file is only ever assigned to textContent.
/* global Go, shredstore */

/**
 * @typedef {{name: string, seal_store: "file" | "tpm" | "swtpm"}} Signer
 * @typedef {{user: string, existed: boolean, requested_at: string, completed_at: string,
 *   only_tpms: boolean, signers: Signer[], member_count: number}} Result
 * @typedef {{failure?: keyof typeof FAILURE_TEXTS, detail?: string, fingerprint?: string, result?: Result}} Outcome
 */

const FAILURE_TEXTS = {
  altered: ["This receipt is not valid", "Its content does not match the signatures of the servers in this trust file. It was changed, damaged or forged, and proves nothing. Ask the service for a new copy."],
  wrong_cluster: ["This receipt is from a different system", "The receipt and the trust file do not belong together, so nothing is proven. Check that both come from the same service."],
  no_majority: ["This receipt is not valid", "Too few of the servers that this trust file accepts have signed it, so it proves nothing. Ask the service for a new copy."],
  malformed_receipt: ["This file is not a readable receipt", "It is another kind of file, or it is incomplete or was edited. Choose the receipt exactly as you got it."],
  malformed_trust: ["This file is not a readable trust file", "It is another kind of file, or it is incomplete or was edited. Download the trust file again."],
  trust_as_receipt: ["That is a trust file, not a receipt", "Choose it in step 2, and your receipt in step 1."],
  receipt_as_trust: ["That is a receipt, not a trust file", "Choose it in step 1, and the service's trust file in step 2."],
  internal: ["The check could not run", "Nothing was verified. Choose the files again, or try a current web browser."],
};

const SEAL_STORE_TEXTS = { tpm: "security chip (TPM)", file: "ordinary file", swtpm: "simulated chip, stored in ordinary files" };

/** @param {string} id @returns {HTMLElement} */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} kind @returns {HTMLInputElement} */
function getInput(kind) {
  return /** @type {HTMLInputElement} */ (getElement(`${kind}-input`));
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

/** Reads at most one byte more than the verifier accepts. @param {string} kind */
async function readInput(kind) {
  const file = getInput(kind).files?.[0];
  return file && new Uint8Array(await file.slice(0, shredstore.maxDocumentBytes + 1).arrayBuffer());
}

/** @param {string} className @param {string} headline @param {string} explanation @param {string} [detail] */
function showVerdict(className, headline, explanation, detail = "") {
  setText("headline", headline);
  setText("explanation", explanation);
  setText("detail", detail);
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
      `The erasure was completed on ${formatTime(result.completed_at)}. Check the fingerprint and the account ID below.`);
  } else {
    showVerdict("warning", "Genuine receipt, but nothing was erased", "There never was an account with the ID on this receipt.");
  }
  setText("user", result.user);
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

/** @returns {Promise<Outcome>} the outcome for the chosen files; it is empty without a trust file */
async function checkFiles() {
  await verifierLoaded;
  const [trustFile, receiptFile] = await Promise.all([readInput("trust"), readInput("receipt")]);
  if (!trustFile) return {};
  return {
    ...JSON.parse(shredstore.inspectTrust(trustFile)),
    ...(receiptFile && JSON.parse(shredstore.verifyReceipt(trustFile, receiptFile))),
  };
}

let updateCount = 0;

async function updatePage() {
  const updateNumber = ++updateCount;
  for (const id of ["verdict", "trust", "result"]) getElement(id).hidden = true;
  /** @type {Outcome} */
  const outcome = await checkFiles().catch((error) => ({ failure: "internal", detail: String(error) }));
  if (updateNumber !== updateCount) return; // Another file was chosen meanwhile.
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

const verifierLoaded = loadVerifier();
document.addEventListener("change", updatePage);
document.addEventListener("dragover", (event) => event.preventDefault());
// A file that is dropped anywhere but on the trust file's zone is the receipt.
document.addEventListener("drop", (event) => {
  event.preventDefault();
  if (!event.dataTransfer?.files.length) return;
  const selection = new DataTransfer();
  selection.items.add(event.dataTransfer.files[0]);
  getInput(getElement("trust-zone").contains(/** @type {Node} */ (event.target)) ? "trust" : "receipt").files = selection.files;
  updatePage();
});
