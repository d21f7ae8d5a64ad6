package receipt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"github.com/harbornote/shredstore/receipt"
)

func TestCompletionTimeIsThatOfTheMajority(t *testing.T) {
	s := newScenario(t)
	s.Checkpoint = s.issuer.Cosign(s.issuer.Members...)
	slices.Reverse(s.Checkpoint.Cosignatures[1:])
	result, err := receipt.NewVerifier(s.issuer.Trust).Verify(s.Receipt)
	expected := s.issuer.Now.Truncate(time.Second).Add(3 * time.Second)
	if err != nil || result.User != "halina" || !result.RequestedAt.Equal(s.issuer.Now) ||
		!result.CompletedAt.Equal(expected) || len(result.Signers) != 5 {
		t.Fatalf("result = %+v, error = %v, expected completion at %s", result, err, expected)
	}
}

// The verifier has cached the valid receipt, so this also tests the caches.
func TestEveryBitFlipAndTruncationIsRejected(t *testing.T) {
	s := newScenario(t)
	s.replaceMembers(1)
	data, verifier := encodeJSON(t, s.Receipt), receipt.NewVerifier(s.issuer.Trust)
	if _, err := verifier.VerifyJSON(data); err != nil {
		t.Fatal(err)
	}
	for offset := range data {
		if _, err := verifier.VerifyJSON(data[:offset]); err == nil {
			t.Fatalf("accepted the first %d bytes", offset)
		}
		for bit := range 8 {
			altered := slices.Clone(data)
			altered[offset] ^= 1 << bit
			if _, err := verifier.VerifyJSON(altered); err == nil {
				t.Fatalf("accepted a flip of bit %d at offset %d: %s", bit, offset, altered)
			}
		}
	}
}

func TestReformattedReceiptIsAccepted(t *testing.T) {
	s := newScenario(t)
	var members map[string]any
	if err := json.Unmarshal(encodeJSON(t, s.Receipt), &members); err != nil {
		t.Fatal(err)
	}
	sorted, err := json.MarshalIndent(members, "\r", "\t")
	if err != nil {
		t.Fatal(err)
	}
	data := append([]byte("\ufeff"), bytes.ReplaceAll(sorted, []byte("—"), []byte(`\u2014`))...)
	if _, err := receipt.NewVerifier(s.issuer.Trust).VerifyJSON(data); err != nil {
		t.Fatal(err)
	}
}

func TestCheckpointOpensWithC2SPReferenceImplementation(t *testing.T) {
	s := newScenario(t)
	var verifiers []note.Verifier
	for _, member := range s.issuer.Members {
		key, keyErr := note.NewEd25519VerifierKey(member.Name, member.PublicKey[:])
		verifier, err := cosignature.NewVerifierForCosignatureV1(key)
		if err := errors.Join(keyErr, err); err != nil {
			t.Fatal(err)
		}
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open([]byte(s.Checkpoint.String()), note.VerifierList(verifiers...))
	if err != nil || len(opened.Sigs) != 3 {
		t.Fatalf("note = %+v, error = %v, expected 3 verified signatures", opened, err)
	}
}

func TestParseTrustRejectsInvalidMembers(t *testing.T) {
	for name, modify := range map[string]func(*receipt.Trust){
		"no members":         func(trust *receipt.Trust) { trust.Members = nil },
		"repeated key":       func(trust *receipt.Trust) { trust.Members[1].PublicKey = trust.Members[0].PublicKey },
		"repeated name":      func(trust *receipt.Trust) { trust.Members[1].Name = trust.Members[0].Name },
		"newline in name":    func(trust *receipt.Trust) { trust.Members[0].Name = "a\nb" },
		"unknown store type": func(trust *receipt.Trust) { trust.Members[0].SealStore = "hsm" },
	} {
		trust := newScenario(t).issuer.Trust
		modify(trust)
		if _, err := receipt.ParseTrust(encodeJSON(t, trust)); !errors.Is(err, receipt.ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzVerifyJSON(f *testing.F) {
	s := newScenario(f)
	s.replaceMembers(1)
	verifier := receipt.NewVerifier(s.issuer.Trust)
	expected, err := verifier.Verify(s.Receipt)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encodeJSON(f, s.Receipt))
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual, err := verifier.VerifyJSON(data); err == nil && !reflect.DeepEqual(actual, expected) {
			t.Fatalf("accepted a receipt with result %+v, expected %+v", actual, expected)
		}
	})
}

func FuzzDecodersRoundTrip(f *testing.F) {
	f.Add([]byte(newScenario(f).Checkpoint.String()))
	f.Add(receipt.Entry{Kind: receipt.KindRemoval}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var signed receipt.SignedCheckpoint
		if signed.UnmarshalText(data) == nil && signed.String() != string(data) {
			t.Fatalf("checkpoint encodes as %q", signed)
		}
		if entry, err := receipt.ParseEntry(data); err == nil && !bytes.Equal(entry.AppendTo(nil), data) {
			t.Fatalf("entry encodes as %x", entry.AppendTo(nil))
		}
	})
}

func BenchmarkVerifyJSON(b *testing.B) {
	s := newScenario(b)
	data, verifier := encodeJSON(b, s.Receipt), receipt.NewVerifier(s.issuer.Trust)
	for b.Loop() {
		if _, err := verifier.VerifyJSON(data); err != nil {
			b.Fatal(err)
		}
	}
}

func TestReceiptSavedThroughACodePageIsAccepted(t *testing.T) {
	s := newScenario(t)
	s.replaceMembers(1)
	original, verifier := encodeJSON(t, s.Receipt), receipt.NewVerifier(s.issuer.Trust)
	for dash, isAccepted := range map[string]bool{
		"\x97": true, "?": true, "???": true, "-": true, // Saved in Windows-1252, ASCII or code page 437.
		"ΓÇö": true, "ÔÇö": true, "â€”": true, "вЂ”": true, `\u0393\u00c7\u00f6`: true, // Read in 437, 850, 1252 or 1251.
		"": false, "x": false, "–": false,
	} {
		if _, err := verifier.VerifyJSON(bytes.ReplaceAll(original, []byte("—"), []byte(dash))); (err == nil) != isAccepted {
			t.Errorf("error for the dash %q = %v, expected acceptance: %t", dash, err, isAccepted)
		}
	}
	var saved receipt.SignedCheckpoint
	if err := saved.UnmarshalText(bytes.ReplaceAll([]byte(s.Checkpoint.String()), []byte("—"), []byte{0x97})); err != nil || saved.String() != s.Checkpoint.String() {
		t.Errorf("checkpoint in Windows-1252 = %q, %v, expected %q", saved, err, s.Checkpoint)
	}
}
