package receipt_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/receiptlog/receipttest"
	"github.com/harbornote/shredstore/receipt"
)

const vectorDirectory = "testdata/vectors"

var updatesVectors = flag.Bool("update", false, "rewrite "+vectorDirectory)

var errorsByOutcome = map[string]error{
	"valid": nil, "malformed": receipt.ErrMalformed, "wrong_cluster": receipt.ErrWrongCluster,
	"signer_chain": receipt.ErrSignerChain, "signature": receipt.ErrSignature,
	"no_majority": receipt.ErrNoMajority, "not_included": receipt.ErrNotIncluded,
}

type vector struct {
	Expected string          `json:"expected"`
	Trust    json.RawMessage `json:"trust"`
	Receipt  json.RawMessage `json:"receipt"`
}

// scenario is a valid receipt that a test case modifies.
type scenario struct {
	*receipt.Receipt
	issuer, otherIssuer *receipttest.Issuer
}

func newScenario(t testing.TB) *scenario {
	s := &scenario{issuer: receipttest.NewIssuer(t, "vectors"), otherIssuer: receipttest.NewIssuer(t, "other")}
	s.issuer.EraseUser("marek")
	s.issuer.EraseUser("zofia")
	s.Receipt = s.issuer.EraseUser("halina")
	return s
}

// replaceMembers issues the receipt after count members have moved to TPMs.
func (s *scenario) replaceMembers(count int) {
	for index := range count {
		s.issuer.ReplaceMember(index, s.issuer.NewMember(s.issuer.Members[index].Name+"b", receipt.StoreTPM))
	}
	s.Receipt = s.issuer.EraseUser("jan")
}

// trustCurrentTPMs makes the current members the initial ones, and requires TPMs.
func (s *scenario) trustCurrentTPMs() {
	s.issuer.Trust.Members, s.issuer.Trust.RequireTPM, s.SignerChain = s.issuer.Members, true, nil
}

var vectorCases = []struct {
	name, expected string
	modify         func(*scenario)
	// oldText is replaced by newText in the compact JSON.
	oldText, newText string
}{
	{name: "bare-majority", expected: "valid"},
	{name: "all-signers", expected: "valid", modify: func(s *scenario) { s.Checkpoint = s.issuer.Cosign(s.issuer.Members...) }},
	{name: "all-members-replaced", expected: "valid", modify: func(s *scenario) { s.replaceMembers(5) }},
	{name: "tpm-majority", expected: "valid", modify: func(s *scenario) { s.replaceMembers(3); s.trustCurrentTPMs() }},
	{name: "tpm-after-file-stores", expected: "no_majority", modify: func(s *scenario) { s.replaceMembers(5); s.issuer.Trust.RequireTPM = true }},
	{name: "tpm-minority", expected: "no_majority", modify: func(s *scenario) { s.replaceMembers(2); s.trustCurrentTPMs() }},
	{name: "witness-and-log-signatures", expected: "valid", modify: func(s *scenario) {
		witness := s.issuer.NewMember("witness.example", receipt.StoreFile)
		s.Checkpoint = s.issuer.Cosign(s.issuer.Members[0], witness, s.issuer.Members[1], s.issuer.Members[2])
		s.Checkpoint.AddLogSignature(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	}},
	{name: "witness-in-place-of-member", expected: "no_majority", modify: func(s *scenario) {
		s.Checkpoint = s.issuer.Cosign(s.issuer.Members[0], s.issuer.Members[1], s.issuer.NewMember("witness.example", receipt.StoreFile))
	}},
	{name: "altered-user", expected: "not_included", modify: func(s *scenario) { s.User = "marek" }},
	{name: "altered-salt", expected: "not_included", modify: func(s *scenario) { s.Salt[0]++ }},
	{name: "altered-subject", expected: "not_included", modify: func(s *scenario) {
		s.User, s.Entry.Subject = "ewa", receipt.ComputeSubject(s.Salt, "ewa")
	}},
	{name: "altered-index", expected: "not_included", modify: func(s *scenario) { s.Entry.Index-- }},
	{name: "altered-existed", expected: "not_included", modify: func(s *scenario) { s.Entry.Existed = false }},
	{name: "altered-epoch", expected: "not_included", modify: func(s *scenario) { s.Entry.RemovalEpoch++ }},
	{name: "altered-request-time", expected: "not_included", modify: func(s *scenario) { s.Entry.RequestedAt = s.Entry.RequestedAt.Add(time.Hour) }},
	{name: "truncated-proof", expected: "not_included", modify: func(s *scenario) { s.Proof = s.Proof[1:] }},
	{name: "request-entry", expected: "not_included", modify: func(s *scenario) {
		s.Entry.Index, s.Entry.RemovalEpoch = s.Entry.Index-1, 0
		s.Proof, _ = s.issuer.Log.Prove(s.Entry.Index, s.Checkpoint.Size)
	}},
	{name: "altered-log-size", expected: "signature", modify: func(s *scenario) { s.Checkpoint.Size++ }},
	{name: "altered-signature-time", expected: "signature", modify: func(s *scenario) { s.Checkpoint.Cosignatures[2].UnixSeconds-- }},
	{name: "too-few-signers", expected: "no_majority", modify: func(s *scenario) { s.Checkpoint = s.issuer.Cosign(s.issuer.Members[:2]...) }},
	{name: "repeated-signer", expected: "signature", modify: func(s *scenario) {
		s.Checkpoint = s.issuer.Cosign(s.issuer.Members[0], s.issuer.Members[1], s.issuer.Members[0])
	}},
	{name: "signers-of-another-cluster", expected: "signature", modify: func(s *scenario) {
		s.Checkpoint = s.otherIssuer.CosignCheckpoint(s.Checkpoint.Checkpoint, s.otherIssuer.Members...)
	}},
	{name: "receipt-of-another-cluster", expected: "wrong_cluster", modify: func(s *scenario) { s.Receipt = s.otherIssuer.EraseUser("halina") }},
	{name: "outgoing-member-attests", expected: "no_majority", modify: func(s *scenario) {
		s.replaceMembers(1)
		s.Checkpoint = s.issuer.Cosign(s.issuer.Trust.Members[:3]...)
	}},
	{name: "outgoing-member-attests-without-chain", expected: "signer_chain", modify: func(s *scenario) {
		s.replaceMembers(1)
		s.Checkpoint, s.SignerChain = s.issuer.Cosign(s.issuer.Trust.Members[:3]...), nil
	}},
	{name: "chain-skips-link", expected: "no_majority", modify: func(s *scenario) { s.replaceMembers(2); s.SignerChain = s.SignerChain[1:] }},
	{name: "chain-link-minority", expected: "no_majority", modify: func(s *scenario) {
		s.replaceMembers(1)
		s.SignerChain[0].Checkpoint.Cosignatures = s.SignerChain[0].Checkpoint.Cosignatures[:2]
	}},
	{name: "chain-altered-store-type", expected: "signer_chain", modify: func(s *scenario) {
		s.replaceMembers(1)
		s.SignerChain[0].Members[4].SealStore = receipt.StoreTPM
	}},
	{name: "unknown-version", expected: "malformed", oldText: `"version":1`, newText: `"version":2`},
	{name: "unknown-member", expected: "malformed", oldText: `"user":`, newText: `"note":"x","user":`},
	{name: "missing-member", expected: "malformed", oldText: `"existed":true,`},
	{name: "repeated-member", expected: "malformed", oldText: `"user":`, newText: `"user":"ewa","user":`},
	{name: "miscased-member", expected: "malformed", oldText: `"user":`, newText: `"user":"ewa","User":`},
	{name: "submillisecond-time", expected: "malformed", oldText: `.25Z`, newText: `.2501Z`},
	{name: "truncated-checkpoint", expected: "malformed", oldText: `=\n"}`, newText: `"}`},
}

func encodeJSON(t testing.TB, value any) []byte {
	t.Helper()
	data, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// TestPublishedVectors fails if the verdict on a published vector, or the
// encoding of a receipt, changes.
func TestPublishedVectors(t *testing.T) {
	for _, testCase := range vectorCases {
		t.Run(testCase.name, func(t *testing.T) {
			s := newScenario(t)
			if testCase.modify != nil {
				testCase.modify(s)
			}
			generated := vector{
				Expected: testCase.expected, Trust: encodeJSON(t, s.issuer.Trust),
				Receipt: bytes.Replace(encodeJSON(t, s.Receipt), []byte(testCase.oldText), []byte(testCase.newText), 1),
			}
			compareWithFile(t, filepath.Join(vectorDirectory, testCase.name+".json"), generated)
			trust, err := receipt.ParseTrust(generated.Trust)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := receipt.NewVerifier(trust).VerifyJSON(generated.Receipt); !errors.Is(err, errorsByOutcome[testCase.expected]) {
				t.Fatalf("error = %v, expected %s", err, testCase.expected)
			}
		})
	}
}

func compareWithFile(t *testing.T, path string, generated vector) {
	t.Helper()
	data, err := json.MarshalIndent(generated, "", "  ")
	data = append(data, '\n')
	if err == nil && *updatesVectors {
		err = os.WriteFile(path, data, 0o644)
	}
	published, readErr := os.ReadFile(path)
	if err != nil || readErr != nil || !slices.Equal(published, data) {
		t.Fatalf("%s differs from the generated vector (errors: %v, %v)", path, err, readErr)
	}
}
