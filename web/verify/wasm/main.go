//go:build js && wasm

// Wasm exposes package receipt to the receipt page as globalThis.shredstore.
package main

import (
	"encoding/json"
	"errors"
	"syscall/js"

	"github.com/harbornote/shredstore/receipt"
)

// outcome is the JSON that both functions return; page.js declares the same type.
type outcome struct {
	// Failure is empty on success. Detail is the text of the error.
	Failure     string          `json:"failure,omitempty"`
	Detail      string          `json:"detail,omitempty"`
	Fingerprint string          `json:"fingerprint,omitempty"`
	Result      *receipt.Result `json:"result,omitempty"`
}

func inspectTrust(trustFile []byte) outcome {
	trust, err := receipt.ParseTrust(trustFile)
	if err == nil {
		return outcome{Fingerprint: trust.ComputeFingerprint()}
	}
	if _, receiptErr := receipt.Parse(trustFile); receiptErr == nil {
		return outcome{Failure: "receipt_as_trust", Detail: err.Error()}
	}
	return outcome{Failure: "malformed_trust", Detail: err.Error()}
}

func verifyReceipt(trustFile, receiptFile []byte) outcome {
	trust, err := receipt.ParseTrust(trustFile)
	if err != nil {
		return inspectTrust(trustFile)
	}
	document, err := receipt.ExtractFromResponse(receiptFile)
	if errors.Is(err, receipt.ErrNoReceipt) {
		return outcome{Failure: "no_receipt", Detail: err.Error()}
	} else if err != nil {
		return outcome{Failure: "malformed_receipt", Detail: err.Error()}
	}
	result, err := receipt.NewVerifier(trust).VerifyJSON(document)
	if err == nil {
		return outcome{Result: &result}
	}
	failure := "altered"
	switch _, trustErr := receipt.ParseTrust(receiptFile); {
	case trustErr == nil:
		failure = "trust_as_receipt"
	case errors.Is(err, receipt.ErrMalformed):
		failure = "malformed_receipt"
	case errors.Is(err, receipt.ErrWrongCluster):
		failure = "wrong_cluster"
	case errors.Is(err, receipt.ErrNoMajority):
		failure = "no_majority"
	}
	return outcome{Failure: failure, Detail: err.Error()}
}

// wrapFunction returns a JavaScript function from Uint8Array arguments to JSON.
func wrapFunction(call func(files [][]byte) outcome) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		files := make([][]byte, len(arguments))
		for index, argument := range arguments {
			files[index] = make([]byte, argument.Length())
			js.CopyBytesToGo(files[index], argument)
		}
		encoded, err := json.Marshal(call(files))
		if err != nil { // A signed time is outside the years 0 to 9999.
			encoded, _ = json.Marshal(outcome{Failure: "malformed_receipt", Detail: err.Error()})
		}
		return string(encoded)
	})
}

func main() {
	js.Global().Set("shredstore", map[string]any{
		"maxDocumentBytes": receipt.MaxDocumentBytes,
		"inspectTrust":     wrapFunction(func(files [][]byte) outcome { return inspectTrust(files[0]) }),
		"verifyReceipt":    wrapFunction(func(files [][]byte) outcome { return verifyReceipt(files[0], files[1]) }),
	})
	select {}
}
