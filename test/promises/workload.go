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
	photoInterval      = 100 * time.Millisecond
	// Each gateway gets a sign-up, an erasure and a purge in each waveInterval. A user
	// is erased waveLength sign-ups after her own.
	waveInterval = 200 * time.Millisecond
	waveLength   = 6
)

type workloadConfig struct {
	credentials          credentials
	endpoints            []string
	trust                *trustFile
	clientsPerEndpoint   int
	uploadersPerEndpoint int
	purgeSize            int
	finishTimeout        time.Duration
	// metricsURLs maps the name of each node whose outages are observed to its metrics listener.
	metricsURLs map[string]string
	// spansUpgrade means that the gateways start with a release before 0.7.0, which spells a receipt's dash differently.
	spansUpgrade bool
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
	// purgedUsers holds the last user of each batch whose erasure was acknowledged.
	purgedUsers    appendOnlyList[*user]
	contendedPairs appendOnlyList[*contendedPair]
	// canSuspend is set once the cluster has reported a version with suspensions.
	canSuspend atomic.Bool
}

func newWorkload(config workloadConfig, history *record) *workload {
	w := &workload{workloadConfig: config, history: history}
	for _, endpoint := range config.endpoints {
		w.clients = append(w.clients, &client{credentials: config.credentials, endpoint: endpoint, history: history, trust: config.trust, spansUpgrade: config.spansUpgrade})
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
		for range w.uploadersPerEndpoint {
			startLoop(requestInterval, func() { w.uploadPhoto(loadContext, c) })
		}
		var wave, purgeQueue []*user
		startLoop(waveInterval, func() { wave = w.advanceWave(loadContext, c, wave) })
		startLoop(requestInterval, newListFollower(&w.erasedUsers, func(u *user) {
			if c.retryRequest(loadContext, operationPoll, u.id, "").Receipt != nil && !u.hasReceipt.Swap(true) {
				w.usersWithReceipt.addItem(u)
			}
		}))
		// A gateway that returns from a fault is first asked for the users whose keys
		// it had cached when the fault began.
		startLoop(requestInterval, newListFollower(&w.usersWithReceipt, func(u *user) { w.probeErasedUser(loadContext, c, u.id) }))
		startLoop(waveInterval, func() { w.scheduleErasure(loadContext, c) })
		startLoop(2*waveInterval, func() { w.suspendUser(loadContext, c, &loops) })
		startLoop(healthInterval, func() { loops.Go(func() { w.requestHealthReport(loadContext, c) }) })
		startLoop(2*requestInterval, func() { w.updateContendedPair(loadContext, c, &loops) })
		startLoop(photoInterval, func() { w.sendPhotoRequests(loadContext, c) })
		startLoop(waveInterval, func() { purgeQueue = w.advancePurge(loadContext, c, purgeQueue, &loops) })
		startLoop(waveInterval, func() {
			if u := w.purgedUsers.chooseItem(waveLength); u != nil {
				probePurge(loadContext, c.withPurgeSize(w.purgeSize), u.id)
			}
		})
	}
	for name, metricsURL := range w.metricsURLs {
		loops.Go(func() { w.history.observeOutages(name, metricsURL, stop) })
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

func (w *workload) newUser() *user {
	return &user{id: fmt.Sprintf("%s-%d", w.history.Marker, w.userCount.Add(1))}
}

func (w *workload) createUser(ctx context.Context, c *client, list *appendOnlyList[*user]) *user {
	u := w.newUser()
	c.retryRequest(ctx, operationCreate, u.id, "")
	if rand.N(3) == 0 {
		c.retryRequest(ctx, operationSetLifecycle, u.id, "")
	}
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

// chooseUser returns nil before the first sign-ups.
func (w *workload) chooseUser() *user {
	const hotUserCount = 8
	if rand.N(2) == 0 {
		return w.temporaryUsers.chooseItem(3 * waveLength * len(w.clients) / 2)
	}
	return w.permanentUsers.chooseItem(hotUserCount)
}

func (w *workload) sendRandomRequest(ctx context.Context, c *client) {
	const hotObjectCount = 2
	u := w.chooseUser()
	if u == nil {
		return
	}
	switch target, percentile := u.objects.chooseItem(hotObjectCount), rand.N(100); {
	case target == nil || percentile < 15:
		w.createObject(ctx, c, u)
	case percentile < 45:
		c.sendRequest(ctx, operationPut, u.id, target.name, generateBody(w.history.Marker))
	case percentile < 48:
		c.sendExchange(ctx, &exchange{Operation: operationList, User: u.id, After: u.objects.chooseItem(2 * listingPageSize).name}, nil)
	case percentile < 53:
		c.sendRequest(ctx, operationList, u.id, path.Dir(target.name)+"/", nil)
	case percentile < 57 && !target.wasDeleted.Swap(true):
		c.sendRequest(ctx, operationDelete, u.id, target.name, nil)
	default:
		c.sendRequest(ctx, operationGet, u.id, target.name, nil)
	}
}

// sendPhotoRequests may replace or delete a photo, and then downloads it often enough
// for the gateway to serve it from the chunk cache.
func (w *workload) sendPhotoRequests(ctx context.Context, c *client) {
	const downloadCount = 3
	u, name := w.chooseUser(), formatObjectName(w.history.Marker, photoIndex)
	if u == nil {
		return
	}
	switch photo, percentile := u.photo.Load(), rand.N(100); {
	case photo == nil || percentile < 15:
		if c.sendRequest(ctx, operationPut, u.id, name, generatePhoto(w.history.Marker)).isSuccess() {
			u.photo.CompareAndSwap(nil, &object{name: name})
		}
	case percentile < 25 && !photo.wasDeleted.Swap(true):
		c.sendRequest(ctx, operationDelete, u.id, name, nil)
	}
	for range downloadCount {
		c.sendRequest(ctx, operationGet, u.id, name, nil)
	}
}

// uploadPhoto writes a small blob that is not overwritten, erased or downloaded before the
// final read, so that neither a later write nor a chunk cache can hide its loss.
func (w *workload) uploadPhoto(ctx context.Context, c *client) {
	const minBytes = 65 << 10
	if u := w.permanentUsers.chooseItem(permanentUserCount); u != nil {
		c.sendRequest(ctx, operationPut, u.id, formatObjectName(w.history.Marker, u.nameCount.Add(1)), generateText(w.history.Marker, minBytes))
	}
}

func (w *workload) probeErasedUser(ctx context.Context, c *client, userID string) {
	name := formatObjectName(w.history.Marker, 1)
	c.retryRequest(ctx, operationGet, userID, name)
	c.retryRequest(ctx, operationGet, userID, formatObjectName(w.history.Marker, photoIndex))
	c.retryRequest(ctx, operationList, userID, path.Dir(name)+"/")
	c.retryRequest(ctx, operationCreate, userID, "")
}

// reread fetches every receipt, listing and live object that the record names, and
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
				if history.purgeSize > 0 {
					probePurge(ctx, c.withPurgeSize(history.purgeSize), userID)
				}
				// After a receipt, the first reply without one is a violation. A rollback may have undone the release of a hold.
				c.retryRequestUntil(ctx, operationPoll, userID, "", func(e *exchange) bool { return history.receiptSeenAt != never || !e.isPendingErasure() })
				w.probeErasedUser(ctx, c, userID)
			})
			continue
		}
		if history.prevention != nil {
			startTask(func(c *client) { probePrevention(ctx, c, history.prevention) })
		}
		if history.purgeSize > 0 {
			startTask(func(c *client) { c.withPurgeSize(history.purgeSize).retryRequest(ctx, operationCreate, userID, "") })
		}
		startTask(func(c *client) { c.listAllObjects(ctx, userID) })
		for name := range collectWrites(history.exchanges) {
			startTask(func(c *client) { c.retryRequest(ctx, operationGet, userID, name) })
		}
	}
	if tasks.Wait(); ctx.Err() != nil {
		return fmt.Errorf("read every receipt and object within %s: %w", w.finishTimeout, ctx.Err())
	}
	return nil
}
