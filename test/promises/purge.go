package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
)

// A purge creates and erases users in batches. Its exchanges are recorded under the
// last user of the batch, who alone gets S3 requests, and keep only the states and a
// digest of the other users' receipts. Those receipts are verified on arrival.

const maxPurgeSize = 1000

var purgeTargets = map[operation]string{
	operationCreate: "/_shredstore/v1/users", operationErase: erasuresPath, operationPoll: "/_shredstore/v1/receipts?wait=1s",
}

func listPurgeUsers(e *exchange) []string {
	var userIDs []string
	for index := range e.PurgeSize - 1 {
		userIDs = append(userIDs, fmt.Sprint(e.User, "-", index))
	}
	return append(userIDs, e.User)
}

// advancePurge adds a batch to queue, and erases its oldest once it is full, so that
// a deposed leader knows the users that its successor erases first. Right after the
// 202 it asks every gateway for the last user, whose key only that of c has cached.
func (w *workload) advancePurge(ctx context.Context, c *client, queue []*user, probes *sync.WaitGroup) []*user {
	newest, batchClient := w.newUser(), c.withPurgeSize(w.purgeSize)
	batchClient.retryRequest(ctx, operationCreate, newest.id, "")
	w.createObject(ctx, c, newest)
	if queue = append(queue, newest); len(queue) <= waveLength {
		return queue
	}
	oldest := queue[0]
	batchClient.retryRequest(ctx, operationErase, oldest.id, "")
	for _, other := range w.clients {
		probes.Go(func() { other.sendRequest(ctx, operationGet, oldest.id, formatObjectName(w.history.Marker, 1), nil) })
	}
	w.purgedUsers.addItem(oldest)
	return queue[1:]
}

// probePurge fetches the receipts of a batch, and tries to create its users again.
func probePurge(ctx context.Context, batchClient *client, userID string) {
	batchClient.retryRequest(ctx, operationPoll, userID, "")
	batchClient.retryRequest(ctx, operationCreate, userID, "")
}

type purgeResult struct {
	User, State string
	Receipt     json.RawMessage
}

func (c *client) parsePurgeReply(e *exchange, reply []byte) error {
	var parsed struct {
		Code            string
		Users, Erasures []purgeResult
	}
	err := json.Unmarshal(reply, &parsed)
	if e.Code = parsed.Code; err != nil || !e.isSuccess() {
		return err
	}
	results, userIDs := slices.Concat(parsed.Users, parsed.Erasures), listPurgeUsers(e)
	if !slices.EqualFunc(results, userIDs, func(result purgeResult, userID string) bool { return result.User == userID }) {
		return fmt.Errorf("the %d results do not name the %d users in request order", len(results), len(userIDs))
	}
	e.States = map[string]int{}
	for _, result := range results {
		e.States[result.State]++
	}
	if e.Operation != operationPoll || e.States["complete"] < e.PurgeSize {
		return nil
	}
	e.Receipt, e.Digest = results[len(results)-1].Receipt, computeDigest(reply)
	return c.verifyPurgeReceipts(e.Digest, results)
}

func (c *client) verifyPurgeReceipts(digest string, results []purgeResult) error {
	if _, isRepeated := c.history.verifiedDigests.LoadOrStore(digest, true); isRepeated {
		return nil
	}
	for _, result := range results {
		if err := c.trust.verifyReceipt(result.Receipt, result.User); err != nil {
			return fmt.Errorf("receipt of %s: %w", result.User, err)
		}
	}
	return nil
}

func (r *report) checkPurge(user *userHistory) {
	firstDigest, createdAt := "", never
	for _, e := range user.exchanges {
		switch {
		case e.States == nil:
		case e.States["not_requested"] > 0:
			r.addViolation(promiseReceipt, "%s: erasure requests are lost: states are %v", e, e.States)
		case e.States["erased"] > 0 && e.End < user.erasureSentAt:
			r.addViolation(promiseDurability, "%s: nobody had requested the erasures: states are %v", e, e.States)
		case e.States["erased"] == e.PurgeSize:
			r.addEvidenceCount(promiseRacingWrite, "sign-ups of purged users, refused", e.PurgeSize)
		case e.Operation == operationCreate && e.Start > user.erasureAckedAt:
			r.addViolation(promiseRacingWrite, "%s: purged users exist again: states are %v", e, e.States)
		case e.States["created"] > 0 && e.Start > createdAt:
			r.addViolation(promiseDurability, "%s: users were lost: states are %v", e, e.States)
		case e.Operation == operationCreate:
			createdAt = min(createdAt, e.End)
		case e.Digest == "":
		case firstDigest == "":
			firstDigest = e.Digest
			r.addEvidenceCount(promiseReceipt, "receipts of purged users verified", e.PurgeSize)
		case e.Digest != firstDigest:
			r.addViolation(promiseReceipt, "%s: a receipt of the batch changed", e)
		}
	}
}
