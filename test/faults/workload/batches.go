package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/aws/smithy-go"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/faults/history"
)

const maxBatchBodyBytes = 64 << 10

// StartBatches adds one worker for each gateway, which sends batches of writes and of gets for the objects of the other
// workers. Every gateway must run release 0.6.0 or later.
func (w *Workload) StartBatches() {
	for index, gateway := range w.Clients {
		requester := worker{w, gateway, rand.New(rand.NewPCG(^w.seed, uint64(index)))}
		w.goroutines.Go(requester.runBatches)
	}
}

func (w worker) runBatches() {
	for delay := w.slowDown(maxThinkTime); w.sleep(delay); {
		var reply history.Reply
		if owner := w.drawUser(); w.drawPercent() < 50 {
			reply = owner.writeObject(w.random.IntN(objectsPerPrefix), w.sendWriteBatch)
		} else {
			prefixes := owner.listPrefixes()
			reply = w.client.listWithGets(object{owner, prefixes[len(prefixes)-1], 0})
		}
		if delay = w.slowDown(maxThinkTime); !reply.IsAnswered() {
			delay += retryDelay
		}
	}
}

// sendWriteBatch either puts target and deletes another object, or renames that object to target, in one request.
func (w worker) sendWriteBatch(target object) history.Reply {
	put, other := target.newRequest(), object{target.user, target.prefix, (target.index + 1) % objectsPerPrefix}.newRequest()
	content := drawContent(w.random)
	content.Size = min(content.Size, maxBatchBodyBytes)
	body, etag := w.contents.addContent(content, false)
	put.Kind, put.ETag, other.Kind = history.Put, etag, history.Delete
	operations := []client.BatchOperation{{Type: client.BatchPut, Key: put.Name, Body: body, Metadata: content.getMetadata()}, {Type: client.BatchDelete, Key: other.Name}}
	if put.IfAbsent = w.drawPercent() < 30; put.IfAbsent {
		operations[0].IfNoneMatch = "*"
	}
	request := target.newRequest()
	request.Kind, request.Steps = history.Batch, []history.Request{put, other}
	if w.drawPercent() < 50 {
		rename := history.Request{Kind: history.Rename, Name: put.Name, Source: other.Name, IfAbsent: put.IfAbsent, IsVersioned: put.IsVersioned}
		request.Steps = []history.Request{rename}
		operations = []client.BatchOperation{{Type: client.BatchRename, Key: put.Name, Source: other.Name, IfNoneMatch: operations[0].IfNoneMatch}}
	}
	return w.client.record(request, func(ctx context.Context, _ *history.Reply) error {
		_, err := w.client.sendBatch(ctx, request.User, operations)
		return err
	})
}

// listWithGets gets every object of target's prefix in one batch, and records the results as the reply to a
// listing. The checker therefore finds results that are not those of one instant.
func (c *Client) listWithGets(target object) history.Reply {
	var gets []client.BatchOperation
	for target.index = range objectsPerPrefix {
		gets = append(gets, client.BatchOperation{Type: client.BatchGet, Key: target.newRequest().Name})
	}
	request := target.newListingRequest()
	request.Kind = history.List
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		results, err := c.sendBatch(ctx, request.User, gets)
		for _, result := range results {
			etag := unquoteETag(&result.ETag)
			if content, _ := c.contents.findContent(etag); result.Error == "" && !slices.Equal(result.Body, content.generateBody()) {
				err = cmp.Or(err, fmt.Errorf("the body of %s is not the one with the ETag %s", result.Key, etag))
			}
			if result.Error != "NoSuchKey" {
				reply.Entries = append(reply.Entries, history.Entry{Name: result.Key, ETag: etag})
			}
		}
		slices.SortFunc(reply.Entries, func(left, right history.Entry) int { return strings.Compare(left.Name, right.Name) })
		return err
	})
}

// sendBatch returns a refusal in the form that classifyError expects of an S3 request.
func (c *Client) sendBatch(ctx context.Context, userID string, operations []client.BatchOperation) ([]client.BatchResult, error) {
	results, err := c.admin.RunBatch(ctx, userID, client.BatchRequest{Operations: operations})
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code != "" {
		return nil, &smithy.GenericAPIError{Code: refusal.Code, Message: refusal.Message}
	}
	return results, err
}
