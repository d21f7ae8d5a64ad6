package history

import (
	"cmp"
	"slices"
	"time"
)

// lifecycle holds the first reply that proves each stage of a user, or nil.
type lifecycle struct {
	creation, acceptance, receipt *Operation
	// refusal is the first reply with status Erased.
	refusal *Operation
	// requestedAt is when the first erasure request was sent, or never.
	requestedAt time.Duration
}

func findLifecycle(operations []*Operation) lifecycle {
	user := lifecycle{requestedAt: never}
	for _, operation := range operations {
		if (operation.Kind == RequestErasure || operation.Kind == ScheduleErasure) && operation.Reply.Status != NotSent {
			user.requestedAt = min(user.requestedAt, operation.Start)
		}
		if operation.Reply.Receipt != "" {
			user.receipt = cmp.Or(user.receipt, operation)
		}
		switch {
		case operation.Reply.Status == Erased:
			user.refusal = cmp.Or(user.refusal, operation)
		case operation.Reply.Status != OK:
		case operation.Kind == CreateUser:
			user.creation = cmp.Or(user.creation, operation)
		case isErasureCall(operation) || operation.Reply.HasStarted():
			user.acceptance = cmp.Or(user.acceptance, operation)
		}
	}
	return user
}

func isErasureCall(operation *Operation) bool {
	return operation.Kind == RequestErasure || operation.Kind == GetErasure
}

func (o *Operation) beginsAfter(earlier *Operation) bool {
	return earlier != nil && o.Start > earlier.End
}

// checkUser takes the operations of one user in the order of their End.
func (c *checker) checkUser(operations []*Operation) {
	user := findLifecycle(operations)
	for _, operation := range operations {
		switch {
		case !operation.Reply.IsAnswered():
		case operation.Reply.Status == Invalid:
			c.addViolation(RuleValidReply, operation.Reply.Error, operation)
		case isScheduleCall(operation):
			if operation.Reply.Status != OK {
				c.addViolation(RuleValidReply, "expected status ok", operation)
			}
		case isErasureCall(operation):
			c.checkErasureCall(user, operation)
		default:
			c.checkAccess(user, operation)
		}
	}
	switch proof := cmp.Or(user.acceptance, user.refusal); {
	case user.receipt != nil:
		if err := c.verifyReceipt(user.receipt.User, []byte(user.receipt.Reply.Receipt)); err != nil {
			c.addViolation(RuleReceiptValid, err.Error(), user.receipt)
		}
	case !c.isComplete:
	case proof != nil && user.requestedAt != never:
		c.addViolation(RuleErasureDurable, "the history holds no receipt", proof)
	default:
		c.checkReadBack(operations)
	}
}

func (c *checker) checkAccess(user lifecycle, operation *Operation) {
	switch status := operation.Reply.Status; {
	case status == Erased:
		if operation.End < user.requestedAt {
			c.addViolation(RuleUserDurable, "nobody had requested the erasure", operation)
		}
	case operation.beginsAfter(user.receipt):
		c.addViolation(RuleErased, "expected status erased", user.receipt, operation)
	case operation.Kind == CreateUser && operation.beginsAfter(user.acceptance):
		c.addViolation(RuleTombstone, "expected status erased", user.acceptance, operation)
	case status == NoSuchUser:
		if operation.beginsAfter(user.creation) {
			c.addViolation(RuleUserDurable, "the user is unknown", user.creation, operation)
		}
	case status != OK && (operation.Kind == Prepare || operation.Kind == CreateUser):
		c.addViolation(RuleValidReply, "expected status ok", operation)
	}
}

func (c *checker) checkErasureCall(user lifecycle, operation *Operation) {
	switch reply := &operation.Reply; {
	case operation.Kind == GetErasure && reply.Status == NotFound:
		if operation.beginsAfter(user.acceptance) || operation.beginsAfter(user.refusal) {
			c.addViolation(RuleErasureDurable, "the request is unknown", cmp.Or(user.acceptance, user.refusal), operation)
		}
	case reply.Status != OK:
		c.addViolation(RuleValidReply, "expected status ok", operation)
	case operation.End < user.requestedAt:
		c.addViolation(RuleUserDurable, "nobody had requested the erasure", operation)
	case operation.Kind == RequestErasure:
		if !reply.Existed && user.creation != nil {
			c.addViolation(RuleTombstone, "the erasure found no user, but a creation succeeded", user.creation, operation)
		}
	case (reply.Receipt != "" || operation.beginsAfter(user.receipt)) && reply.Receipt != user.receipt.Reply.Receipt:
		c.addViolation(RuleReceiptStable, "expected the first receipt", user.receipt, operation)
	}
}

func (c *checker) checkReadBack(operations []*Operation) {
	for _, ofObject := range groupOperations(operations, func(operation *Operation) string { return operation.Name }) {
		var lastWrite *Operation
		for _, operation := range ofObject {
			if operation.IsWrite() && operation.Reply.Status == OK {
				lastWrite = operation
			}
		}
		if lastWrite != nil && !slices.ContainsFunc(ofObject, func(read *Operation) bool {
			return read.Kind == Get && read.Reply.revealsState() && read.beginsAfter(lastWrite)
		}) {
			c.addViolation(RuleReadBack, "no later read was answered", lastWrite)
		}
	}
}
