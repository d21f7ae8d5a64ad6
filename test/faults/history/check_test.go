package history

import (
	"errors"
	"slices"
	"testing"
	"time"
)

const validReceipt = "valid"

func verifyReceipt(_ string, encoded []byte) error {
	if string(encoded) != validReceipt {
		return errors.New("bad signature")
	}
	return nil
}

func newCall(kind Kind, reply Reply) *Operation {
	return &Operation{Request: Request{Kind: kind, User: "halina", Name: "album/a"}, Reply: reply}
}

func newPut(etag string, status Status) *Operation {
	return newCall(Put, Reply{Status: status}).modify(func(o *Operation) { o.ETag = etag })
}

func newGet(etag string) *Operation {
	if etag == "" {
		return newCall(Get, Reply{Status: NotFound})
	}
	return newCall(Get, Reply{Status: OK, ETag: etag})
}

func newListing(kind Kind, entries ...Entry) *Operation {
	return newCall(kind, Reply{Status: OK, Entries: entries}).modify(func(o *Operation) { o.Name = "album/" })
}

func newVersion(etag string) *Operation {
	return newPut(etag, OK).modify(func(o *Operation) { o.IsVersioned, o.Reply.VersionID = true, "v"+etag })
}

func newErasure() *Operation { return newCall(RequestErasure, Reply{Status: OK, Existed: true}) }

func newReceipt(receipt string) *Operation {
	return newCall(GetErasure, Reply{Status: OK, Receipt: receipt})
}

func (o *Operation) modify(changes ...func(*Operation)) *Operation {
	for _, change := range changes {
		change(o)
	}
	return o
}

func setIfAbsent(o *Operation) { o.IfAbsent = true }

// setConcurrent makes an operation overlap all others, which run in sequence.
func setConcurrent(o *Operation) { o.End = time.Hour }

func TestCheck(t *testing.T) {
	ok := Reply{Status: OK}
	for name, test := range map[string]struct {
		// expected is empty for a valid history.
		expected   Rule
		operations []*Operation
	}{
		"concurrent write takes effect between reads": {"", []*Operation{newPut("1", Unknown).modify(setConcurrent), newGet(""), newGet("1")}},
		"unknown write takes effect late":             {"", []*Operation{newPut("1", Unknown), newPut("2", OK), newGet("2"), newGet("1")}},
		"unknown write never takes effect":            {"", []*Operation{newPut("1", Unknown), newGet("")}},
		"read overlaps the receipt":                   {"", []*Operation{newPut("1", OK), newGet("1").modify(setConcurrent), newErasure(), newReceipt(validReceipt)}},
		"unknown erasure request is lost":             {"", []*Operation{newCall(RequestErasure, Reply{Status: Unknown}), newCall(GetErasure, Reply{Status: NotFound})}},

		"lost write":                    {RuleLinearizable, []*Operation{newPut("1", OK), newGet("")}},
		"stale read":                    {RuleLinearizable, []*Operation{newPut("1", OK), newPut("2", OK), newGet("1")}},
		"unknown write applied twice":   {RuleLinearizable, []*Operation{newPut("1", Unknown), newGet("1"), newPut("2", OK), newGet("1")}},
		"read of an uncommitted write":  {RuleLinearizable, []*Operation{newPut("1", Unknown), newGet("1"), newGet("")}},
		"deleted object returns":        {RuleLinearizable, []*Operation{newPut("1", OK), newCall(Delete, ok), newGet("1")}},
		"two creations both succeed":    {RuleLinearizable, []*Operation{newPut("1", OK).modify(setIfAbsent), newPut("2", OK).modify(setIfAbsent), newGet("2")}},
		"refused write takes effect":    {RuleLinearizable, []*Operation{newPut("1", OK), newPut("2", PreconditionFailed).modify(setIfAbsent), newGet("2")}},
		"retry conflicts with itself":   {RuleLinearizable, []*Operation{newPut("1", PreconditionFailed).modify(setIfAbsent)}},
		"listing omits an object":       {RuleLinearizable, []*Operation{newPut("1", OK), newListing(List), newGet("1")}},
		"lost tag":                      {RuleLinearizable, []*Operation{newPut("1", OK).modify(func(o *Operation) { o.Tag = "red" }), newCall(GetTag, ok), newGet("1")}},
		"lost noncurrent version":       {RuleLinearizable, []*Operation{newVersion("1"), newVersion("2"), newListing(ListVersions, Entry{"album/a", "2", "v2", true}), newErasure(), newReceipt(validReceipt)}},
		"write is never read":           {RuleReadBack, []*Operation{newPut("1", OK), newCall(Get, Reply{Status: Unknown})}},
		"damaged body":                  {RuleValidReply, []*Operation{newCall(Get, Reply{Status: Invalid})}},
		"lost user":                     {RuleUserDurable, []*Operation{newCall(CreateUser, ok), newCall(Get, Reply{Status: NoSuchUser})}},
		"live user is erased":           {RuleUserDurable, []*Operation{newCall(Get, Reply{Status: Erased})}},
		"read after the receipt":        {RuleErased, []*Operation{newPut("1", OK), newErasure(), newReceipt(validReceipt), newGet("1")}},
		"write after the receipt":       {RuleErased, []*Operation{newErasure(), newReceipt(validReceipt), newPut("1", OK)}},
		"creation after the request":    {RuleTombstone, []*Operation{newErasure(), newCall(CreateUser, ok), newReceipt(validReceipt)}},
		"creation escapes the erasure":  {RuleTombstone, []*Operation{newCall(CreateUser, ok).modify(setConcurrent), newCall(RequestErasure, ok), newReceipt(validReceipt)}},
		"erasure request is forgotten":  {RuleErasureDurable, []*Operation{newErasure(), newCall(GetErasure, Reply{Status: NotFound}), newReceipt(validReceipt)}},
		"erasure stays pending":         {RuleErasureDurable, []*Operation{newErasure(), newReceipt("")}},
		"receipt does not verify":       {RuleReceiptValid, []*Operation{newErasure(), newReceipt("altered")}},
		"receipt changes":               {RuleReceiptStable, []*Operation{newErasure(), newReceipt(validReceipt), newReceipt("other")}},
		"receipt becomes pending again": {RuleReceiptStable, []*Operation{newErasure(), newReceipt(validReceipt), newReceipt("")}},
	} {
		t.Run(name, func(t *testing.T) {
			for index, operation := range test.operations {
				if operation.End == 0 {
					operation.Start, operation.End = time.Duration(2*index+1), time.Duration(2*index+2)
				}
			}
			violations := Check(test.operations, verifyReceipt)
			isUnexpected := func(violation Violation) bool { return violation.Rule != test.expected }
			if (len(violations) == 0) != (test.expected == "") || slices.ContainsFunc(violations, isUnexpected) {
				t.Errorf("violations = %v, expected %q", violations, test.expected)
			}
		})
	}
}

func TestSnapshotHoldsOnlyViolationsThatNoLaterOperationRemoves(t *testing.T) {
	recorder := NewRecorder()
	record := func(operation *Operation) {
		recorder.Record("gateway-1", operation.Request, func() Reply {
			time.Sleep(time.Microsecond) // End must exceed the End of the previous operation.
			return operation.Reply
		})
	}
	requireRules := func(expected ...Rule) {
		t.Helper()
		violations := CheckSnapshot(recorder.TakeSnapshot(), verifyReceipt)
		if !slices.EqualFunc(violations, expected, func(violation Violation, rule Rule) bool { return violation.Rule == rule }) {
			t.Errorf("violations = %v, expected %q", violations, expected)
		}
	}
	recorder.Record("gateway-2", newPut("1", OK).Request, func() Reply {
		record(newGet("1"))
		requireRules() // The write is in flight.
		return Reply{Status: OK}
	})
	requireRules() // The read-back is missing.
	record(newErasure())
	requireRules() // The receipt is missing.
	record(newGet(""))
	requireRules(RuleLinearizable)
}
