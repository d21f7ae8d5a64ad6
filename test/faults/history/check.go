package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// never is later than every recorded time.
	never = time.Duration(math.MaxInt64)
	// porcupineTimeout is the time after which searchWriteOrders decides a prefix.
	porcupineTimeout = 50 * time.Millisecond
	// maxEvidenceCount bounds the operations that a Violation prints.
	maxEvidenceCount = 25
)

// Rule is a property of a history.
type Rule string

// The rules that Check enforces.
const (
	RuleValidReply     Rule = "every reply is well-formed and every body is intact"
	RuleLinearizable   Rule = "reads, writes and listings are linearizable"
	RuleReadBack       Rule = "every object of a live user is read after its last write"
	RuleUserDurable    Rule = "a user exists from her creation until her erasure is requested"
	RuleErased         Rule = "no request that begins after a receipt succeeds"
	RuleTombstone      Rule = "an erased user is never created"
	RuleErasureDurable Rule = "an accepted erasure request is never lost and gets a receipt"
	RuleReceiptValid   Rule = "every receipt verifies"
	RuleReceiptStable  Rule = "a receipt never changes"
	RuleNotEarly       Rule = "a scheduled erasure does not start before it is due"
	RuleRaceOutcome    Rule = "a cancellation or hold prevents the erasure, or says that it was too late"
)

// Violation is a broken rule with the operations that show it.
type Violation struct {
	Rule     Rule
	Detail   string
	Evidence []*Operation
}

// String describes the violation with the end of its evidence.
func (v Violation) String() string {
	lines := []string{fmt.Sprintf("violated: %s: %s", v.Rule, v.Detail)}
	for _, operation := range v.Evidence[max(len(v.Evidence)-maxEvidenceCount, 0):] {
		lines = append(lines, fmt.Sprintf("  %.700s", operation))
	}
	return strings.Join(lines, "\n")
}

// ReceiptVerifier returns nil if encoded is a valid receipt for userID.
type ReceiptVerifier func(userID string, encoded []byte) error

type checker struct {
	verifyReceipt ReceiptVerifier
	// isComplete enables the rules that the absence of an operation breaks.
	isComplete bool
	violations []Violation
}

// Check returns the violations in a complete history: one that holds every request
// for its users, and ends with a Get of each object of each live user and with the
// receipt of each accepted erasure. A lost write breaks RuleLinearizable.
func Check(operations []*Operation, verifyReceipt ReceiptVerifier) []Violation {
	return (&checker{verifyReceipt: verifyReceipt, isComplete: true}).findViolations(operations)
}

// CheckSnapshot returns those violations in a result of Recorder.TakeSnapshot that no
// later operation can remove.
func CheckSnapshot(snapshot []*Operation, verifyReceipt ReceiptVerifier) []Violation {
	return (&checker{verifyReceipt: verifyReceipt}).findViolations(snapshot)
}

func (c *checker) findViolations(operations []*Operation) []Violation {
	operations = slices.SortedFunc(slices.Values(operations), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	for _, ofUser := range groupOperations(operations, func(operation *Operation) string { return operation.User }) {
		c.checkUser(ofUser)
		c.checkRace(ofUser)
		ofObjects := slices.DeleteFunc(ofUser, func(operation *Operation) bool { return !constrainsObjects(operation) })
		for _, ofPrefix := range groupOperations(ofObjects, (*Operation).getPrefix) {
			c.checkLinearizable(ofPrefix)
		}
	}
	return c.violations
}

func (c *checker) addViolation(rule Rule, detail string, evidence ...*Operation) {
	c.violations = append(c.violations, Violation{Rule: rule, Detail: detail, Evidence: evidence})
}

func groupOperations(operations []*Operation, getKey func(*Operation) string) map[string][]*Operation {
	groups := map[string][]*Operation{}
	for _, operation := range operations {
		key := getKey(operation)
		groups[key] = append(groups[key], operation)
	}
	return groups
}

func constrainsObjects(operation *Operation) bool {
	if operation.Reply.revealsState() {
		return operation.IsWrite() || operation.isRead()
	}
	return operation.IsWrite() && operation.Reply.IsIndeterminate()
}

// checkLinearizable takes the operations of one prefix in the order of their End.
func (c *checker) checkLinearizable(operations []*Operation) {
	if isLinearizable(listIntervals(operations, never)) {
		return
	}
	index := slices.IndexFunc(operations, func(operation *Operation) bool {
		return !searchWriteOrders(listIntervals(operations, operation.End))
	})
	c.addViolation(RuleLinearizable, "no order explains the last of these replies", operations[:index+1]...)
}

var model = porcupine.Model{
	Init:  func() any { return objects{} },
	Step:  func(state, input, _ any) (bool, any) { return state.(objects).applyOperation(input.(*Operation)) },
	Equal: func(left, right any) bool { return left.(objects).isEqual(right.(objects)) },
}

func isLinearizable(intervals []porcupine.Operation) bool {
	result := porcupine.CheckOperationsTimeout(model, intervals, porcupineTimeout)
	return result == porcupine.Ok || (result == porcupine.Unknown && searchWriteOrders(intervals))
}

// listIntervals returns the history as it was known at cutoff.
func listIntervals(operations []*Operation, cutoff time.Duration) (intervals []porcupine.Operation) {
	for _, operation := range operations {
		if operation.End > cutoff {
			if operation.Start > cutoff || !operation.IsWrite() {
				continue
			}
			operation = &Operation{Start: operation.Start, Request: operation.Request, Reply: Reply{Status: Unknown}}
		}
		end := operation.End
		if operation.Reply.IsIndeterminate() {
			end = never
		}
		intervals = append(intervals, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(end)})
	}
	return intervals
}
