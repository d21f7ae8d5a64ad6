package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/model"
)

// creationConcurrency is the number of creation batches in flight over all shards.
const creationConcurrency = 8

// prepareTarget creates the users or the bucket, and preloads the objects.
func (r *run) prepareTarget(ctx context.Context) error {
	isErased := make([]bool, model.CountShardUsers(r.config.UserCount, r.config.ShardIndex, r.config.ShardCount))
	if r.config.targetsShredstore() && !r.config.SkipsUserCreation {
		if err := r.createUsers(ctx, isErased); err != nil {
			return fmt.Errorf("create users: %w", err)
		}
	}
	if r.population = model.NewPopulation(isErased); r.population.CountLiveUsers() == 0 {
		return errors.New("every user of this --user-prefix has been erased")
	}
	if r.config.SessionCount > 0 {
		r.sessions = model.NewSessions(r.population, r.config.SessionDuration)
	}
	if r.config.Bucket != "" {
		finished, err := r.executeTask(ctx, 0, func(op *operation) { beginSignup(op, r.config.Bucket) })
		if err = cmp.Or(err, finished.err); err != nil {
			return fmt.Errorf("create bucket: %w", err)
		}
	}
	return r.preloadObjects(ctx, len(isErased))
}

// createUsers creates the shard's users and marks those that an earlier run erased.
func (r *run) createUsers(ctx context.Context, isErased []bool) error {
	start := time.Now()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(creationConcurrency/r.config.ShardCount, 1))
	for first := 0; first < len(isErased) && groupCtx.Err() == nil; first += client.MaxBatchUsers {
		group.Go(func() error {
			userIDs := make([]string, min(client.MaxBatchUsers, len(isErased)-first))
			for index := range userIDs {
				userIDs[index] = r.names.formatUserID(uint32(first + index))
			}
			users, err := r.cluster.CreateUsers(groupCtx, userIDs...)
			for index, user := range users {
				isErased[first+index] = user.State == client.UserErased
			}
			return err
		})
		r.config.ReportProgress("Step user creation: %d of %d users", first, len(isErased))
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	r.recordStep("user creation", len(isErased), start)
	return nil
}

// preloadObjects writes the initial objects of every user that receives requests.
func (r *run) preloadObjects(ctx context.Context, userCount int) error {
	firstUser, endUser, liveCount := uint32(0), uint32(userCount), r.population.CountLiveUsers()
	if r.config.Distribution == DistributionHot {
		firstUser = r.getMostPopularUser()
		endUser, liveCount = firstUser+1, 1
	}
	if r.config.ReusesObjects {
		return r.reuseObjects(firstUser, endUser)
	}
	perUserCount := r.config.PreloadCount
	if r.config.ReadFraction > 0 {
		perUserCount = max(perUserCount, 1)
	}
	if perUserCount == 0 {
		return nil
	}
	r.names.sharedNoteCount = uint32(perUserCount)
	objects := func(yield func(model.Object) bool) {
		for index := range uint32(perUserCount) {
			for user := firstUser; user < endUser; user++ {
				if r.population.GetState(user) == model.Live && !yield(model.Object{User: user, Index: index}) {
					return
				}
			}
		}
	}
	return r.runStep(ctx, "preload", objects, liveCount*perUserCount, func(op *operation, object model.Object) {
		r.beginPut(op, object, r.objects.BeginPut(object))
	})
}
