package main

import (
	"encoding/json"
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestProgramImportsOnlyStandardLibrary(t *testing.T) {
	program, err := build.ImportDir(".", 0)
	harness.RequireNoError(t, err)
	if slices.ContainsFunc(program.Imports, func(path string) bool { return strings.Contains(path, ".") }) {
		t.Errorf("imports = %v, expected only the standard library", program.Imports)
	}
}

func TestObjectHistories(t *testing.T) {
	const name = "prefix/note"
	newExchange := func(kind operation, digest string, start, end int64, status int) *exchange {
		e := &exchange{Operation: kind, Object: name, Digest: digest, Start: start, End: end, Status: status}
		if status == 404 {
			e.Code = "NoSuchKey"
		}
		return e
	}
	newPut := func(digest string, start, end int64) *exchange {
		return newExchange(operationPut, digest, start, end, 200)
	}
	newGet := func(digest string, start int64) *exchange {
		return newExchange(operationGet, digest, start, start+1, 200)
	}
	newList := func(listing map[string]string) *exchange {
		return &exchange{Operation: operationList, Object: "prefix/", Start: 30, End: 31, Status: 200, Listing: listing}
	}
	newSwap := func(ifMatch, digest string, start int64) *exchange {
		e := newPut(digest, start, start+10)
		e.IfMatch = ifMatch
		return e
	}
	// newSlowListing returns a listing during which the object becomes "b", and then another one "y".
	newSlowListing := func(digest, otherDigest string) []*exchange {
		const otherName = "prefix/other"
		return []*exchange{
			{Operation: operationPut, Object: otherName, Digest: "x", Start: 1, End: 2, Status: 200},
			newPut("b", 20, 21),
			{Operation: operationPut, Object: otherName, Digest: "y", Start: 22, End: 23, Status: 200},
			{Operation: operationList, Start: 10, End: 30, Status: 200, Listing: map[string]string{name: digest, otherName: otherDigest}},
		}
	}
	unknownPut, deletion := newExchange(operationPut, "b", 10, 11, 503), newExchange(operationDelete, "", 10, 11, 204)
	notFound, unavailable := newExchange(operationGet, "", 20, 21, 404), newExchange(operationGet, "", 20, 21, 503)
	for _, test := range []struct {
		name      string
		isValid   bool
		exchanges []*exchange // after an acknowledged put of "a"
	}{
		{"reads during a write", true, []*exchange{newPut("b", 10, 50), newGet("a", 20), newGet("b", 30)}},
		{"concurrent writes", true, []*exchange{newPut("b", 10, 15), newPut("c", 12, 17), newGet("b", 20)}},
		{"late effect of an unknown write", true, []*exchange{unknownPut, newPut("c", 12, 13), newGet("c", 20), newGet("b", 30)}},
		{"delete", true, []*exchange{deletion, notFound, newList(nil)}},
		{"temporary 503", true, []*exchange{unavailable, newGet("a", 30)}},
		{"page that ends before the object", true, []*exchange{{Operation: operationList, Start: 30, End: 31, Status: 200, IsTruncated: true}}},
		{"page that starts after the object", true, []*exchange{{Operation: operationList, After: name, Start: 30, End: 31, Status: 200}}},
		{"conditional writes", true, []*exchange{newSwap("a", "b", 10), newSwap("b", "c", 11)}},
		{"listing between two writes", true, newSlowListing("b", "x")},
		{"listing with only the later of two writes", false, newSlowListing("a", "y")},
		{"two conditional writes of one value", false, []*exchange{newSwap("a", "b", 10), newSwap("a", "c", 11)}},
		{"conditional write of a replaced value", false, []*exchange{newPut("b", 5, 6), newSwap("a", "c", 10)}},
		{"unreadable object", false, []*exchange{newGet("a", 10), unavailable}},
		{"lost object", false, []*exchange{notFound}},
		{"lost overwrite", false, []*exchange{newPut("b", 10, 11), newGet("a", 20)}},
		{"lost delete", false, []*exchange{deletion, newGet("a", 20)}},
		{"older value after a newer", false, []*exchange{newPut("b", 10, 50), newGet("b", 20), newGet("a", 30)}},
		{"unknown write undone", false, []*exchange{unknownPut, newGet("b", 20), newGet("a", 30)}},
		{"corrupt body", false, []*exchange{newGet("x", 20)}},
		{"read before its write", false, []*exchange{newGet("b", 5), newPut("b", 10, 11)}},
		{"incomplete listing", false, []*exchange{newList(nil)}},
		{"stale listing", false, []*exchange{newPut("b", 10, 11), newList(map[string]string{name: "a"})}},
		{"unknown name in a listing", false, []*exchange{newList(map[string]string{name: "a", "prefix/other": "a"})}},
	} {
		result, user := newReport(), &userHistory{exchanges: append(test.exchanges, newPut("a", 1, 2)), erasureSentAt: never}
		result.checkObjects("user", user, 0)
		result.checkFinalReads(user)
		if isValid := result.getError() == nil; isValid != test.isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", test.name, isValid, test.isValid, result)
		}
	}
}

func TestHistoriesAfterAcknowledgedErasure(t *testing.T) {
	newGet := func(endpoint string, start int64, status int) *exchange {
		return &exchange{Operation: operationGet, Endpoint: endpoint, Start: start, End: start + 1, Status: status}
	}
	newBatch := func(kind operation, start int64, digest string, states map[string]int) *exchange {
		return &exchange{Operation: kind, Start: start, End: start + 1, Status: 200, PurgeSize: 2, States: states, Digest: digest}
	}
	created, complete := map[string]int{"created": 2}, map[string]int{"complete": 2}
	for _, test := range []struct {
		name      string
		isValid   bool
		exchanges []*exchange // around a 202 from gateway "a" at time 11
	}{
		{"another gateway with the key", true, []*exchange{newGet("b", 1, 200), newGet("b", 20, 200)}},
		{"refused sign-ups", true, []*exchange{newBatch(operationCreate, 1, "", created), newBatch(operationCreate, 20, "", map[string]int{"erased": 2})}},
		{"another gateway without the key", false, []*exchange{newGet("b", 20, 404)}},
		{"the acknowledging gateway", false, []*exchange{newGet("a", 1, 200), newGet("a", 20, 200)}},
		{"re-created user", false, []*exchange{newBatch(operationCreate, 20, "", map[string]int{"erased": 1, "created": 1})}},
		{"lost users", false, []*exchange{newBatch(operationCreate, 1, "", created), newBatch(operationCreate, 5, "", created)}},
		{"lost request", false, []*exchange{newBatch(operationPoll, 20, "", map[string]int{"pending": 1, "not_requested": 1})}},
		{"changed receipt", false, []*exchange{newBatch(operationPoll, 20, "x", complete), newBatch(operationPoll, 30, "y", complete)}},
	} {
		history := record{Exchanges: append(test.exchanges, &exchange{Operation: operationErase, Endpoint: "a", Start: 10, End: 11, Status: 202})}
		result, user := newReport(), history.groupByUser()[""]
		result.checkAgainstAcknowledgement(user)
		result.checkPurge(user)
		if isValid := result.getError() == nil; isValid != test.isValid {
			t.Errorf("%s: valid = %t, expected %t\n%s", test.name, isValid, test.isValid, result)
		}
	}
}

// TestVerifierAgreesWithPublishedVectors also shows that docs/reference/receipts.md suffices
// to write a verifier.
func TestVerifierAgreesWithPublishedVectors(t *testing.T) {
	paths, _ := filepath.Glob("../../receipt/testdata/vectors/*.json")
	if len(paths) == 0 {
		t.Fatal("found no test vectors")
	}
	for _, path := range paths {
		vector, err := readJSON[struct {
			Trust struct {
				trustFile
				RequireTPM bool `json:"require_tpm"`
			}
			Receipt  json.RawMessage
			Expected string
		}](path)
		harness.RequireNoError(t, err)
		vector.Trust.allowsWitnesses = true
		var receipt receiptDocument
		_ = json.Unmarshal(vector.Receipt, &receipt) // verifyReceipt reports the error
		isValid := vector.Expected == "valid" && receipt.Entry.Existed
		if vector.Expected == "malformed" || vector.Trust.RequireTPM {
			continue
		}
		if err := vector.Trust.verifyReceipt(vector.Receipt, receipt.User); (err == nil) != isValid {
			t.Errorf("%s: error = %v, expected %s", filepath.Base(path), err, vector.Expected)
		}
	}
}
