package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/harbornote/shredstore/internal/crypto/receiptlog/receipttest"
	"github.com/harbornote/shredstore/receipt"
)

const validHeadline = "Valid receipt"

// pageCase is one step of testdata/check_page.cjs. Trust and Receipt are the
// contents of the files until writeCases replaces them by names.
type pageCase struct {
	Name, Trust, Receipt string
	Expected, Unexpected []string
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encodeJSON(value any) string { return string(requireValue(json.MarshalIndent(value, "", "  "))) }

func issueUnknownReceipt(issuer *receipttest.Issuer, userID string) *receipt.Receipt {
	issued := issuer.EraseUser(userID)
	issued.Entry = issuer.AppendRemoval(receipt.Entry{Subject: issued.Entry.Subject, RequestedAtMillis: issuer.Now.UnixMilli()})
	issued.Checkpoint = issuer.Cosign(issuer.Members...)
	issued.Proof = requireValue(issuer.Log.Prove(issued.Entry.Index, issuer.Log.Size()))
	return issued
}

func listScenarioCases(t *testing.T) []pageCase {
	const markup, tpmWarning = "<img/src=x/onerror=alert(1)>", "instead of a security chip"
	issuer, tpmIssuer := receipttest.NewIssuer(t, "cluster"), receipttest.NewIssuer(t, "other")
	for index := range tpmIssuer.Members {
		tpmIssuer.Members[index].SealStore = receipt.StoreTPM
	}
	trust, fingerprint := encodeJSON(issuer.Trust), issuer.Trust.ComputeFingerprint()
	valid, foreign := encodeJSON(issuer.EraseUser("halina")), encodeJSON(tpmIssuer.EraseUser("marek"))
	unknown := encodeJSON(issueUnknownReceipt(issuer, "olga"))
	issuer.ReplaceMember(0, issuer.NewMember(markup, receipt.StoreEmulatedTPM))
	encodeUTF16 := func(text string) string {
		return requireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n")))
	}
	nested := strings.Repeat(`{"a":`, 9000) + "1" + strings.Repeat("}", 9000)
	noResult := []string{validHeadline, "What was erased"}
	return []pageCase{
		{"no-trust", "", valid, []string{"Not checked yet"}, noResult},
		{"valid", trust, valid, []string{validHeadline, "halina", "4 January 2027 at 10:30:03", "3 of 5", "key-1: ordinary file", tpmWarning, fingerprint, "does not prove"}, []string{"never had"}},
		{"altered", trust, strings.Replace(valid, "halina", "marek", 1), []string{"changed, damaged or forged"}, noResult},
		{"foreign", trust, foreign, []string{"from a different system", fingerprint}, noResult},
		{"tpm", encodeJSON(tpmIssuer.Trust), foreign, []string{validHeadline, "key-1: security chip"}, []string{tpmWarning, fingerprint}},
		{"unknown", trust, unknown, []string{"nothing was erased", "olga", "never had"}, []string{validHeadline, "was destroyed"}},
		{"utf-16", encodeUTF16(trust), encodeUTF16(valid), []string{validHeadline, fingerprint}, nil},
		{"markup", trust, encodeJSON(issuer.EraseUser(markup + strings.Repeat("x", 200))), []string{"ID: " + markup, markup + ": simulated chip"}, nil},
		{"markup-in-error", trust, `{"version": 1, "salt": "` + markup + `"}`, []string{"not a readable receipt", markup}, noResult},
		{"response", trust, `{"user": "halina", "state": "complete", "receipt": ` + valid + `}`, []string{validHeadline, "halina"}, nil},
		{"batch-response", trust, `{"erasures": [{"user": "halina", "receipt": ` + valid + `}]}`, []string{validHeadline, "halina"}, nil},
		{"response-of-other-user", trust, `{"user": "marek", "receipt": ` + valid + `}`, []string{"not a readable receipt", "marek"}, noResult},
		{"pending-response", trust, `{"user": "halina", "state": "pending"}`, []string{"has no receipt yet"}, noResult},
		{"two-responses", trust, `{"erasures": [{"receipt": ` + valid + `}, {"receipt": ` + unknown + `}]}`, []string{"2 erasures"}, noResult},
		{"nested", trust, nested, []string{"not a readable receipt", "levels deep"}, noResult},
		{"nested-trust", nested, valid, []string{"not a readable trust file", "levels deep"}, noResult},
		{"swapped", valid, trust, []string{"That is a receipt"}, append(noResult, fingerprint)},
		{"trust-twice", trust, trust, []string{"That is a trust file"}, noResult},
		{"truncated-trust", trust[:100], valid, []string{"not a readable trust file"}, noResult},
	}
}

func listVectorCases(t *testing.T) (cases []pageCase) {
	for _, path := range requireValue(filepath.Glob("../../receipt/testdata/vectors/*.json")) {
		var vector struct {
			Expected       string
			Trust, Receipt json.RawMessage
		}
		if err := json.Unmarshal(requireValue(os.ReadFile(path)), &vector); err != nil {
			t.Fatal(err)
		}
		current := pageCase{filepath.Base(path), string(vector.Trust), string(vector.Receipt), []string{validHeadline}, nil}
		if vector.Expected != "valid" {
			current.Expected, current.Unexpected = []string{"Technical reason"}, []string{validHeadline, "could not run"}
		}
		cases = append(cases, current)
	}
	if len(cases) == 0 {
		t.Fatal("found no test vector")
	}
	return cases
}

func writeCases(t *testing.T, directory string, cases []pageCase) {
	writeFile := func(name, content string) string {
		if content == "" {
			return ""
		}
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return name
	}
	for index := range cases {
		cases[index].Trust = writeFile("trust-"+strconv.Itoa(index)+".json", cases[index].Trust)
		cases[index].Receipt = writeFile("receipt-"+strconv.Itoa(index)+".json", cases[index].Receipt)
	}
	writeFile("cases.json", encodeJSON(cases))
}

func TestPageInBrowser(t *testing.T) {
	directory := t.TempDir()
	if err := writePage(filepath.Join(directory, "verify.html")); err != nil {
		t.Fatal(err)
	}
	writeCases(t, directory, append(listScenarioCases(t), listVectorCases(t)...))
	if output, err := exec.CommandContext(t.Context(), "with-node-tools", "node", "testdata/check_page.cjs", directory).CombinedOutput(); err != nil {
		t.Fatalf("check_page.cjs: %v\n%s", err, output)
	}
}
