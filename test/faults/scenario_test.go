package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/faults/workload"
	"github.com/harbornote/shredstore/test/harness"
)

// isolation separates node from the cluster, except perhaps from companions.
type isolation func(r *run, node *harness.Node, companions ...*harness.Node) (resume func())

var isolations = map[string]isolation{
	"paused": func(_ *run, node *harness.Node, _ ...*harness.Node) func() {
		node.Freeze()
		return node.Resume
	},
	"partitioned": func(r *run, node *harness.Node, companions ...*harness.Node) func() {
		r.Network.Partition([]*harness.Node{node}, r.listOtherNodes(wire.AllRoles, companions...))
		return func() {}
	},
}

// After the receipt, a gateway with a valid lease and an empty cache reaches no key
// node but the deposed leader, which still has the user's key.
func TestKeyLeaderIsIsolatedAcrossErasure(t *testing.T) {
	t.Parallel()
	for name, isolateNode := range isolations {
		t.Run(name, func(t *testing.T) {
			r := startRunWithoutFences(t)
			r.createUser(r.Clients[1], erasedUserID, noteBytes)
			leader, gateway := r.FindKeyLeader(), r.GetNode("gateway-1")
			resume := isolateNode(r, leader, r.ListNodes(wire.RoleGateway)...)
			r.eraseUsers(erasedUserID)

			r.Network.Partition([]*harness.Node{leader, gateway}, r.listOtherNodes(wire.RoleKey, leader))
			resume()
			getObject(r.Clients[0], erasedUserID)
			r.Network.Heal()
			r.probeErasedUser(erasedUserID)
			harness.WaitUntil(t, "the deposed leader has caught up", r.CheckRepaired)
			r.requireValidHistory()
		})
	}
}

func TestGatewayWithWarmCacheAndDownloadIsIsolatedAcrossErasure(t *testing.T) {
	const photoBytes = 64 << 20 // more than the socket buffers hold
	t.Parallel()
	for name, isolateNode := range isolations {
		t.Run(name, func(t *testing.T) {
			r := startRunWithoutFences(t)
			uploader := *r.Clients[0]
			uploader.Timeout = harness.Timeout
			r.createUser(&uploader, erasedUserID, photoBytes)
			var download *s3.GetObjectOutput
			harness.WaitUntil(t, "the download has begun", func() (err error) {
				download, err = r.NewS3Client(0).GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(erasedUserID), Key: new(objectName)})
				return err
			})
			defer download.Body.Close()
			finishDownload := readSlowly(download.Body)
			// The gateway must notice from its lease alone, before any revocation arrives.
			r.Network.Block(r.ListNodes(wire.RoleKey), []*harness.Node{r.GetNode("gateway-1")})
			resume := isolateNode(r, r.GetNode("gateway-1"), r.ListNodes(wire.RoleStorage)...)
			r.eraseUsers(erasedUserID)

			resume()
			getObject(r.Clients[0], erasedUserID)
			listObjects(r.Clients[0], erasedUserID)
			if byteCount, err := finishDownload(); err == nil {
				t.Errorf("the download completed with %d bytes after the receipt", byteCount)
			}
			r.Network.Heal()
			r.probeErasedUser(erasedUserID)
			r.requireValidHistory()
		})
	}
}

// readSlowly keeps a download from timing out. finish reads the rest at full speed.
func readSlowly(body io.Reader) (finish func() (byteCount int64, err error)) {
	ctx, cancel := context.WithCancel(context.Background())
	var reader sync.WaitGroup
	var readErr error
	reader.Go(func() {
		for ; ctx.Err() == nil && readErr == nil; time.Sleep(100 * time.Millisecond) {
			_, readErr = io.CopyN(io.Discard, body, 16<<10)
		}
	})
	return func() (int64, error) {
		cancel()
		if reader.Wait(); readErr != nil {
			return 0, readErr
		}
		return io.Copy(io.Discard, body)
	}
}

func TestKeyReplyIsDelayedUntilAfterReceipt(t *testing.T) {
	r := startRunWithoutFences(t)
	r.createUser(r.Clients[1], erasedUserID, noteBytes)
	delay := enableSwitch(t, r.GetNode("gateway-1"), "delay-key-of-"+erasedUserID)
	var reader sync.WaitGroup
	reader.Go(func() {
		for t.Context().Err() == nil && getObject(r.Clients[0], erasedUserID).Status == history.Unknown {
			time.Sleep(100 * time.Millisecond)
		}
	})
	delay.waitForUses(1)
	r.eraseUsers(erasedUserID)
	delay.disable()
	reader.Wait()
	r.probeErasedUser(erasedUserID)
	r.requireValidHistory()
	for _, operation := range r.Recorder.ListOperations() {
		if operation.User == erasedUserID && operation.Kind == history.Get && operation.Reply.Status == history.OK {
			t.Errorf("the gateway used the delayed key: %s", operation)
		}
	}
}

func TestReceiptsAreIssuedWhileRenewalRepliesAreLost(t *testing.T) {
	r := startRunWithoutFences(t)
	r.createUser(r.Clients[0], erasedUserID, noteBytes)
	loss := enableSwitch(t, r.GetNode("gateway-1"), "lose-renewal-replies")
	r.eraseUsers(erasedUserID)
	getObject(r.Clients[0], erasedUserID)
	listObjects(r.Clients[0], erasedUserID)
	loss.waitForUses(1) // Renewals still reach the leader.
	r.WaitForNewReceipt()
	loss.disable()
	r.probeErasedUser(erasedUserID)
	r.requireValidHistory()
}

// Gateway-1 keeps every key, as if its clock had stopped, so only fences refuse its
// requests. Each partition almost certainly has one of the erased users.
func TestReplicaThatMissedErasureBecomesLeader(t *testing.T) {
	r := startRun(t, 3, instrumentNode(t))
	enableSwitch(t, r.GetNode("gateway-1"), "ignore-revocations")
	userIDs := make([]string, 64)
	for index := range userIDs {
		userIDs[index] = fmt.Sprint(erasedUserID, index)
		r.createUser(r.Clients[0], userIDs[index], noteBytes<<(index%8))
	}
	stale := r.GetNode("storage-1")
	stale.Kill()
	r.eraseUsers(userIDs...)

	stale.Start()
	harness.WaitUntil(t, stale.Name+" leads throughout a round of reads", func() error {
		errBefore := r.checkLeadsPartitions(stale)
		for _, userID := range userIDs {
			getObject(r.Clients[0], userID)
			listObjects(r.Clients[0], userID)
		}
		return errors.Join(errBefore, r.checkLeadsPartitions(stale))
	})
	for _, userID := range userIDs {
		r.probeErasedUser(userID)
	}
	r.requireValidHistory()
}

func (r *run) checkLeadsPartitions(node *harness.Node) error {
	if !node.IsReady(r.t.Context()) {
		return errors.New("it is not ready")
	}
	status, err := r.Client.GetNode(r.t.Context(), node.Name)
	if err == nil && status.LeaderCount == 0 {
		return errors.New("it leads no partition")
	}
	return err
}

// In odd rounds the first sign-up races the erasure too.
func TestWritersAndSignUpRetriesRaceErasure(t *testing.T) {
	const roundCount = 12
	r := startRun(t, 3)
	for round := range roundCount {
		userID := fmt.Sprint(erasedUserID, round)
		if round%2 == 0 {
			r.createUser(r.Clients[0], userID, noteBytes)
		}
		ctx, stopRacers := context.WithCancel(t.Context())
		var racers sync.WaitGroup
		for _, client := range r.Clients {
			for _, send := range []func(string) history.Reply{client.CreateBucket, client.CreateUser, newRacingWriter(client)} {
				racers.Go(func() {
					for ctx.Err() == nil {
						time.Sleep(rand.N(4 * time.Millisecond))
						send(userID)
					}
				})
			}
		}
		time.Sleep(rand.N(time.Millisecond << (round / 2)))
		r.eraseUsers(userID)
		r.probeErasedUser(userID)
		r.repeatUntilStatus(history.Erased, func() history.Reply { return r.Clients[0].CreateBucket(userID) })
		stopRacers()
		racers.Wait()
	}
	r.requireValidHistory()
}

// newRacingWriter returns a function that writes a new note or photo and reads it.
func newRacingWriter(client *workload.Client) func(userID string) history.Reply {
	return func(userID string) history.Reply {
		content := workload.Content{Seed: rand.Uint64(), Size: noteBytes << rand.N(9)}
		request := history.Request{User: userID, Name: fmt.Sprint(content.Seed, "/object")}
		client.Put(request, content)
		return client.Get(request)
	}
}
