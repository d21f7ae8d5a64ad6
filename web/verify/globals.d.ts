// The globals that wasm_exec.js and wasm/main.go define.
declare class Go {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

declare const shredstore: {
  maxDocumentBytes: number;
  inspectTrust(trustFile: Uint8Array): string;
  verifyReceipt(trustFile: Uint8Array, receiptFile: Uint8Array): string;
};
