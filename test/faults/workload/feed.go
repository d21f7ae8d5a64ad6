package workload

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/aws/smithy-go"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

// feedWait is short, so that a long poll ends both by a change and by its timeout.
const feedWait = 20 * time.Millisecond

// sharedDevice follows one prefix. All workers use it, so its cursor moves between the gateways.
type sharedDevice struct {
	mutex sync.Mutex
	harness.Device
}

// listFromFeed brings the device of request's prefix up to date, and records its copy as the reply to a listing. The
// checker therefore finds a skipped change. It sends a plain listing if the device is in use, or the release has no feed.
func (w *Workload) listFromFeed(c *Client, request history.Request) history.Reply {
	stored, _ := w.devices.LoadOrStore(request.User+"/"+request.Name, new(sharedDevice))
	device, _ := stored.(*sharedDevice)
	if !device.mutex.TryLock() {
		return c.List(request)
	}
	defer device.mutex.Unlock()
	device.UserID, device.Request.Prefix = request.User, request.Name
	device.Request.MaxKeys, device.Request.Wait = 1+rand.IntN(2*objectsPerPrefix), time.Duration(rand.IntN(2))*feedWait
	request.Kind = history.List
	return c.record(request, func(ctx context.Context, reply *history.Reply) error {
		device.ExpiryCount = 0
		_, err := device.Synchronize(ctx, c.admin)
		w.ExpiredCursorCount.Add(int64(device.ExpiryCount))
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == "NotImplemented" {
			return c.listObjects(ctx, &request, reply)
		} else if isRefusal && refusal.Code != "" {
			return &smithy.GenericAPIError{Code: refusal.Code, Message: refusal.Message}
		} else if err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(device.Objects)) {
			reply.Entries = append(reply.Entries, history.Entry{Name: name, ETag: unquoteETag(new(device.Objects[name].ETag))})
		}
		return nil
	})
}
