package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/bench/model"
)

const (
	retryInterval        = 100 * time.Millisecond
	maxTaskCount         = 512
	maxTaskBytesInFlight = 32 << 20
	// maxRoutedTaskConnections is the total of all endpoints.
	maxRoutedTaskConnections = 2048
)

// createTaskPools creates the connections for tasks, which are the checked requests
// outside the load: preload, reads after a receipt and read-back.
func (r *run) createTaskPools() {
	poolCount := 1
	if r.router != nil {
		poolCount = len(r.router.endpoints)
	}
	poolSize := min(r.getMaxTaskCount(), maxRoutedTaskConnections/poolCount+1)
	for poolIndex := range poolCount {
		pool := make(chan *connection, poolSize)
		for index := range poolSize {
			pool <- &connection{endpointNumber: index*poolCount + poolIndex}
		}
		r.taskPools = append(r.taskPools, pool)
	}
}

func (r *run) getMaxTaskCount() int {
	return min(maxTaskBytesInFlight/r.config.NoteSizes.GetTypicalBytes()+1, maxTaskCount)
}

// takeTaskConnection waits for a connection. With a router it leads to the endpoint of user, so
// a preload fills the gateways' caches as the same writes through a load balancer would.
func (r *run) takeTaskConnection(user uint32) (c *connection, release func()) {
	poolIndex := 0
	if r.router != nil {
		poolIndex = r.router.getHomeEndpoint(r.names.getUserNumber(user))
	}
	c = <-r.taskPools[poolIndex]
	if c.endpointNumber%len(r.taskPools) != poolIndex { // An error has moved it to another endpoint.
		c.http.Close()
		c.endpointNumber = poolIndex
	}
	return c, func() { r.taskPools[poolIndex] <- c }
}

// executeTask begins operations on user until one gets an answer, right or wrong, and
// returns that one. It fails after VerifyTimeout.
func (r *run) executeTask(ctx context.Context, user uint32, begin func(*operation)) (operation, error) {
	c, release := r.takeTaskConnection(user)
	defer release()
	for deadline := time.Now().Add(r.config.VerifyTimeout); ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(retryInterval)) {
		c.op = operation{deadline: time.Now().Add(r.config.Timeout)}
		begin(&c.op)
		r.executeOperation(c)
		if _, isWrong := errors.AsType[wrongAnswerError](c.op.err); isWrong || c.op.err == nil {
			return c.op, nil
		}
		if time.Now().After(deadline) {
			return c.op, c.op.err
		}
	}
	return operation{}, ctx.Err()
}

// runStep executes one task for each of objectCount objects, concurrently, and
// stops at the first that gets no answer.
func (r *run) runStep(ctx context.Context, name string, objects iter.Seq[model.Object], objectCount int, begin func(*operation, model.Object)) error {
	start, startedCount := time.Now(), 0
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(r.getMaxTaskCount())
	for object := range objects {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			_, err := r.executeTask(groupCtx, object.User, func(op *operation) { begin(op, object) })
			return err
		})
		startedCount++
		r.config.ReportProgress("Step %s: %d of %d objects", name, startedCount, objectCount)
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	r.recordStep(name, objectCount, start)
	return nil
}

// verifyStoredState reads back a sample of the objects, those of erased users included.
func (r *run) verifyStoredState(ctx context.Context) {
	if r.config.FullListing {
		if err := r.listMostPopularUser(ctx); err != nil {
			r.recordUnanswered(err)
		}
	}
	objects, objectCount := r.objects.SampleObjects(r.config.ReadBackLimit)
	if err := r.runStep(ctx, "read-back", objects, objectCount, r.beginRead); err != nil {
		r.recordUnanswered(err)
	}
}

func (r *run) getMostPopularUser() uint32 { return r.population.SampleUser(func() int { return 0 }) }

func (r *run) listMostPopularUser(ctx context.Context) error {
	start, first := time.Now(), model.Object{User: r.getMostPopularUser()}
	objectCount := r.objects.CountObjects(first.User, model.Note)
	for first.Index < objectCount {
		r.config.ReportProgress("Step full listing: %d of %d objects", first.Index, objectCount)
		page, err := r.executeTask(ctx, first.User, func(op *operation) { r.beginListing(op, first) })
		if err != nil || page.err != nil {
			return err
		}
		first.Index = page.nextIndex
	}
	r.recordStep("full listing", int(objectCount), start)
	return nil
}
