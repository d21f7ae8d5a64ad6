package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"
)

const (
	permanentUserCount = 48
	requestInterval    = 10 * time.Millisecond
	// Each gateway gets a sign-up and an erasure in each waveInterval. A user is
	// erased waveLength sign-ups after her own.
	waveInterval = 200 * time.Millisecond
	waveLength   = 6
)

type workloadConfig struct {
	credentials        credentials
	endpoints          []string
	clientsPerEndpoint int
	finishTimeout      time.Duration
}

// workload binds each of its goroutines to one gateway, so that a gateway that
// does not answer delays no request to the others.
type workload struct {
	workloadConfig
	history   *record
	clients   []*client
	userCount atomic.Int64
	// A temporary user is added to erasedUsers when her erasure is acknowledged,
	// and to usersWithReceipt when a gateway has returned her receipt.
	permanentUsers, temporaryUsers, erasedUsers, usersWithReceipt appendOnlyList[*user]
}

func newWorkload(config workloadConfig, history *record) *workload {
	w := &workload{workloadConfig: config, history: history}
	for _, endpoint := range config.endpoints {
		w.clients = append(w.clients, &client{config.credentials, endpoint, history})
	}
	return w
}

// run sends load until stop is closed, and then reads everything back.
func (w *workload) run(ctx context.Context, stop <-chan struct{}) error {
	loadContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var loops sync.WaitGroup
	startLoop := func(interval time.Duration, runStep func()) {
		loops.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(interval):
					runStep()
				}
			}
		})
	}
	for _, c := range w.clients {
		for range w.clientsPerEndpoint {
			startLoop(requestInterval, func() { w.sendRandomRequest(loadContext, c) })
		}
		var wave []*user
		startLoop(waveInterval, func() { wave = w.advanceWave(loadContext, c, wave) })
		startLoop(requestInterval, newListFollower(&w.erasedUsers, func(u *user) {
			if c.retryRequest(loadContext, operationPoll, u.id, "").Receipt != nil && !u.hasReceipt.Swap(true) {
				w.usersWithReceipt.addItem(u)
			}
		}))
		// A gateway that returns from a fault is first asked for the users whose keys
		// it had cached when the fault began.
		startLoop(requestInterval, newListFollower(&w.usersWithReceipt, func(u *user) { w.probeErasedUser(loadContext, c, u.id) }))
	}
	<-stop
	defer time.AfterFunc(w.finishTimeout, cancel).Stop()
	loops.Wait()
	return w.reread(ctx, false)
}

// newListFollower returns a function that visits the next user of list, if any.
func newListFollower(list *appendOnlyList[*user], visitUser func(*user)) func() {
	nextIndex := 0
	return func() {
		if users := list.getItems(); nextIndex < len(users) {
			visitUser(users[nextIndex])
			nextIndex++
		}
	}
}

func (w *workload) createUser(ctx context.Context, c *client, list *appendOnlyList[*user]) *user {
	u := &user{id: fmt.Sprintf("%s-%d", w.history.Marker, w.userCount.Add(1))}
	c.retryRequest(ctx, operationCreate, u.id, "")
	list.addItem(u)
	return u
}

// advanceWave adds a user to wave, and erases its oldest once it is full.
func (w *workload) advanceWave(ctx context.Context, c *client, wave []*user) []*user {
	for len(w.permanentUsers.getItems()) < permanentUserCount {
		w.createUser(ctx, c, &w.permanentUsers)
	}
	if wave = append(wave, w.createUser(ctx, c, &w.temporaryUsers)); len(wave) <= waveLength {
		return wave
	}
	oldest := wave[0]
	var races sync.WaitGroup
	races.Go(func() { w.createObject(ctx, c, oldest) })
	races.Go(func() { c.sendRequest(ctx, operationCreate, oldest.id, "", nil) })
	c.retryRequest(ctx, operationErase, oldest.id, "")
	w.erasedUsers.addItem(oldest)
	races.Wait()
	return wave[1:]
}

func (w *workload) createObject(ctx context.Context, c *client, u *user) {
	index := u.nameCount.Add(1)
	name, body := formatObjectName(w.history.Marker, index), getCommonBody(w.history.Marker)
	if index > 1 {
		body = generateBody(w.history.Marker)
	}
	if c.sendRequest(ctx, operationPut, u.id, name, body).isSuccess() {
		u.objects.addItem(&object{name: name})
	}
}

func (w *workload) sendRandomRequest(ctx context.Context, c *client) {
	const hotUserCount, hotObjectCount = 8, 2
	u := w.permanentUsers.chooseItem(hotUserCount)
	if rand.N(2) == 0 {
		u = w.temporaryUsers.chooseItem(3 * waveLength * len(w.clients) / 2)
	}
	if u == nil {
		return
	}
	switch target, percentile := u.objects.chooseItem(hotObjectCount), rand.N(100); {
	case target == nil || percentile < 15:
		w.createObject(ctx, c, u)
	case percentile < 45:
		c.sendRequest(ctx, operationPut, u.id, target.name, generateBody(w.history.Marker))
	case percentile < 53:
		c.sendRequest(ctx, operationList, u.id, path.Dir(target.name)+"/", nil)
	case percentile < 57 && !target.wasDeleted.Swap(true):
		c.sendRequest(ctx, operationDelete, u.id, target.name, nil)
	default:
		c.sendRequest(ctx, operationGet, u.id, target.name, nil)
	}
}

func (w *workload) probeErasedUser(ctx context.Context, c *client, userID string) {
	name := formatObjectName(w.history.Marker, 1)
	c.retryRequest(ctx, operationGet, userID, name)
	c.retryRequest(ctx, operationList, userID, path.Dir(name)+"/")
	c.retryRequest(ctx, operationCreate, userID, "")
}

// reread fetches every receipt and every live object that the record names, and
// probes every erased user.
func (w *workload) reread(ctx context.Context, isRestored bool) error {
	ctx, cancel := context.WithTimeout(ctx, w.finishTimeout)
	defer cancel()
	if isRestored && w.history.RestoredAt == 0 {
		w.history.RestoredAt = readClock()
	}
	idleClients := make(chan *client, 2*w.clientsPerEndpoint*len(w.clients))
	for index := range cap(idleClients) {
		idleClients <- w.clients[index%len(w.clients)]
	}
	var tasks sync.WaitGroup
	startTask := func(runTask func(*client)) {
		c := <-idleClients
		tasks.Go(func() {
			runTask(c)
			idleClients <- c
		})
	}
	for userID, history := range w.history.groupByUser() {
		if history.erasureSentAt != never {
			startTask(func(c *client) {
				c.retryRequest(ctx, operationPoll, userID, "")
				w.probeErasedUser(ctx, c, userID)
			})
			continue
		}
		for name := range collectWrites(history.exchanges) {
			startTask(func(c *client) { c.retryRequest(ctx, operationGet, userID, name) })
		}
	}
	if tasks.Wait(); ctx.Err() != nil {
		return fmt.Errorf("read every receipt and object within %s: %w", w.finishTimeout, ctx.Err())
	}
	return nil
}
