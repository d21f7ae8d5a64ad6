package main

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
)

// The evidence that every record must contain.
const (
	evidenceReads        = "object reads checked for linearizability"
	evidenceRefusedReads = "reads after a receipt, refused with 410"
	evidenceRacingWrites = "writes that raced an erasure"
	evidenceReceipts     = "receipts verified"
)

const evidenceSlowDowns = "requests refused with SlowDown"

func (e *exchange) String() string {
	return fmt.Sprintf("%s %s/%s/%s from %d to %d: status %d %s", e.Operation, e.Endpoint, e.User, e.Object, e.Start, e.End, e.Status, e.Code)
}

// checkRecord checks P1 to P4 as far as clients can observe them.
func checkRecord(history *record, trust *trustFile) *report {
	r := newReport()
	for userID, user := range history.groupByUser() {
		for _, e := range user.exchanges {
			r.checkReply(user, e)
			if e.isS3Request() {
				r.checkAgainstErasure(user, e)
			}
		}
		r.checkAgainstAcknowledgement(user)
		r.checkPurge(user)
		r.checkSuspension(user)
		r.checkDueErasure(user)
		r.checkPrevention(user, computeDigest(getCommonBody(history.Marker)), history.RestoredAt)
		r.countRepeatedDownloads(user, formatObjectName(history.Marker, photoIndex))
		r.checkObjects(userID, user, history.RestoredAt)
		r.checkFinalReads(user)
		r.checkReceipts(userID, user, trust)
	}
	r.checkHealthReports(history)
	r.requireEvidence(promiseDurability, evidenceReads)
	r.requireEvidence(promiseUnreadable, evidenceRefusedReads)
	r.requireEvidence(promiseRacingWrite, evidenceRacingWrites)
	r.requireEvidence(promiseReceipt, evidenceReceipts)
	return r
}

// checkReply relies on the workload, which uses a user only after her creation was
// acknowledged, and polls an erasure only after it was.
func (r *report) checkReply(user *userHistory, e *exchange) {
	r.addEvidence(promiseInterface, "requests")
	switch {
	case e.Defect != "":
		r.addViolation(promiseInterface, "%s: %s", e, e.Defect)
	case !e.isDefinite():
		r.addEvidence(promiseInterface, "requests with a 503 or no reply")
		if e.Code == "SlowDown" {
			r.addEvidence(promiseInterface, evidenceSlowDowns)
		}
	case e.isSuccess() && (e.Operation == operationPut || e.Operation == operationDelete):
		r.addEvidence(promiseDurability, "acknowledged writes")
	case e.isSuccess(), e.Operation == operationGet && e.Code == "NoSuchKey":
	case e.IfMatch != "" && (e.Status == http.StatusPreconditionFailed || e.Status == http.StatusConflict):
		r.addEvidence(promiseDurability, "conditional writes that were refused")
	case e.isSuspended(): // checkSuspension decides whether that is right.
	case e.Status == http.StatusGone && e.Code == "UserErased":
		if e.End < user.erasureSentAt {
			r.addViolation(promiseDurability, "%s: nobody had requested the erasure", e)
		}
	case e.Code == "NoSuchBucket":
		r.addViolation(promiseDurability, "%s: the user is lost", e)
	case e.Operation == operationPoll && e.Status == http.StatusNotFound:
		r.addViolation(promiseReceipt, "%s: the erasure request is lost", e)
	default:
		r.addViolation(promiseInterface, "%s: undocumented reply", e)
	}
}

func (r *report) checkAgainstErasure(user *userHistory, e *exchange) {
	checked, evidence := promiseRacingWrite, "writes and sign-ups after a receipt, refused with 410"
	if e.Operation == operationGet || e.Operation == operationList {
		checked, evidence = promiseUnreadable, evidenceRefusedReads
	}
	switch {
	case e.Start < user.receiptSeenAt:
		if e.Operation == operationPut && e.End > user.erasureSentAt {
			r.addEvidence(promiseRacingWrite, evidenceRacingWrites)
		}
	case e.Status == http.StatusGone:
		r.addEvidence(checked, evidence)
	case e.Status != 0 && e.Status != http.StatusServiceUnavailable:
		r.addViolation(checked, "%s: the receipt was seen at %d", e, user.receiptSeenAt)
	}
}

// checkAgainstAcknowledgement checks the requests between a 202 and the receipt. Only
// another gateway, which had been asked for the user before, may still serve them.
func (r *report) checkAgainstAcknowledgement(user *userHistory) {
	mayHaveKey, acknowledgedAt := map[string]bool{}, map[string]int64{}
	for _, e := range user.exchanges {
		if e.isS3Request() && e.Start < user.erasureAckedAt {
			mayHaveKey[e.Endpoint] = true
		} else if e.Operation == operationErase && e.isSuccess() {
			acknowledgedAt[e.Endpoint] = e.End
		}
	}
	for _, e := range user.exchanges {
		refusedFrom, gateway := user.erasureAckedAt, "a gateway without the key"
		if mayHaveKey[e.Endpoint] {
			refusedFrom, gateway = cmp.Or(acknowledgedAt[e.Endpoint], never), "the gateway that sent it"
		}
		switch {
		case !e.isS3Request() || e.Start < refusedFrom || e.Start >= user.receiptSeenAt:
		case e.Status == http.StatusGone:
			r.addEvidence(promiseInterface, "requests after a 202, refused with 410 by "+gateway)
		case e.Status != 0 && e.Status != http.StatusServiceUnavailable:
			r.addViolation(promiseInterface, "%s: served after the 202 at %d by %s", e, refusedFrom, gateway)
		}
	}
}

// countRepeatedDownloads counts the downloads that a chunk cache may have served.
func (r *report) countRepeatedDownloads(user *userHistory, photoName string) {
	const downloadsUntilCached = 2
	downloadCounts := map[string]int{}
	for _, e := range user.exchanges {
		if e.Operation == operationGet && e.Object == photoName && e.isSuccess() {
			if downloadCounts[e.Endpoint+e.Digest]++; downloadCounts[e.Endpoint+e.Digest] > downloadsUntilCached {
				r.addEvidence(promiseDurability, "downloads of a photo that the gateway had read twice")
			}
		}
	}
}

// checkFinalReads reports the objects of a live user that got 503 until the final read
// timed out, which is how a lost chunk appears to a client.
func (r *report) checkFinalReads(user *userHistory) {
	if user.erasureSentAt != never {
		return
	}
	lastReplies := map[string]*exchange{}
	for _, e := range user.exchanges {
		if e.Operation == operationGet && e.Status != 0 {
			lastReplies[e.Object] = e
		}
	}
	for _, e := range lastReplies {
		if e.Status == http.StatusServiceUnavailable {
			r.addViolation(promiseDurability, "%s: no later read of the object succeeded", e)
		}
	}
}

func (r *report) checkReceipts(userID string, user *userHistory, trust *trustFile) {
	var first []byte
	for _, e := range user.exchanges {
		switch {
		case e.Operation != operationPoll || !e.isSuccess(), e.Receipt == nil && e.Start < user.receiptSeenAt:
		case first == nil:
			first = e.Receipt
		case bytes.Equal(e.Receipt, first):
			r.addEvidence(promiseReceipt, "receipts fetched again, unchanged")
		default:
			r.addViolation(promiseReceipt, "%s: the receipt changed or is pending again", e)
		}
	}
	if first == nil {
		if user.erasureAckedAt != never {
			r.addViolation(promiseReceipt, "%s: the erasure acknowledged at %d got no receipt", userID, user.erasureAckedAt)
		}
	} else if err := trust.verifyReceipt(first, userID); err != nil {
		r.addViolation(promiseReceipt, "receipt of %s: %v", userID, err)
	} else {
		r.addEvidence(promiseReceipt, evidenceReceipts)
	}
}
