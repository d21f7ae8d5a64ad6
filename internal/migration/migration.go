// Package migration splits one S3 bucket whose keys have the form PREFIX/ID/NAME into
// Shredstore users. A repeated run compares both sides and continues. The gateways refuse
// its writes to a user to whom another client has written since the first run.
//
// The source needs only ListObjects and GetObject. If it denies reading tags or withholds metadata, the content is
// copied and the object is reported. If it serves no single parts, sends no Content-Length, or has an ETag that is
// not the content's MD5, the object is read twice, committed only if both reads agree, and gets a new ETag.
//
// These rules keep a run from undoing what the app has written:
//
//   - For a user who had objects before the first run, a run adds missing objects, and replaces or deletes none.
//   - Of two runs that visit one user, only the later can write.
//   - A run empties a bucket only with Config.AllowsEmpty, and only if it has the tag of its source. Once a run with a
//     list of users has visited the user, only such a run does.
//   - A user to whom an earlier run copied another prefix or server is refused. If the tag is removed, later runs
//     only add objects.
//   - After a restore or recovery of a partition, only its lost replicas may know that the app has switched. Its
//     users are refused until those are recovered or given up, and then until a run states that they are unused. That
//     never reopens a migration that is known to have ended.
package migration

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
)

const (
	userBatchSize = 1000
	// After maxConsecutiveFailureCount failures without a success, a run checks whether its source or cluster is down.
	// It ends in any case after the failures of that many users.
	maxConsecutiveFailureCount = 100
)

// Mode says what a run may change.
type Mode int

// The modes.
const (
	// ModeCopy adds missing objects, and reports an existing one whose content, metadata or tags differ.
	ModeCopy Mode = iota
	// ModeSync also replaces what differs, and deletes the objects
	// that a user of the source no longer has there.
	ModeSync
	// ModeCheck reports what ModeSync would change.
	ModeCheck
)

// Config configures Run.
type Config struct {
	// Source has the form s3://BUCKET[/PREFIX]?endpoint=URL[&region=REGION][&server=NAME].
	Source                                                 string
	SourceAccessKeyID, SourceSecretKey, SourceSessionToken string
	Cluster                                                client.Config
	// UserIDs maps the names after the prefix to user IDs. If it is nil, they are the IDs.
	UserIDs map[string]string
	// SelectedUserIDs, unless it is nil, restricts the run to these distinct users.
	SelectedUserIDs []string
	SkipsUnassigned bool
	// AllowsEmpty lets ModeSync delete the objects of a user for whom the source has no file.
	AllowsEmpty bool
	// AssumesUnused is as in adminapi.MigrationRequest.
	AssumesUnused bool
	Mode          Mode
	Concurrency   int
	// ReportProblem and ReportProgress are called by one goroutine at a time.
	ReportProblem  func(sourceKey string, problem error)
	ReportProgress func(Result)
}

// Result counts what a run has done.
type Result struct {
	Users int64 `json:"users"`
	// ErasedUsers were skipped, because their data must not come back.
	ErasedUsers int64 `json:"erased_users"`
	// OtherUsers are users of the cluster who have no objects in the source, and did not come from it.
	OtherUsers      int64 `json:"other_users"`
	UnassignedNames int64 `json:"unassigned_names"`
	CopiedObjects   int64 `json:"copied_objects"`
	CopiedBytes     int64 `json:"copied_bytes"`
	// CopiedWithoutETag are those of CopiedObjects that were checked against a second read.
	CopiedWithoutETag int64 `json:"copied_without_etag"`
	UnchangedObjects  int64 `json:"unchanged_objects"`
	DeletedObjects    int64 `json:"deleted_objects"`
	// Problems counts the calls of Config.ReportProblem.
	Problems int64 `json:"problems"`
}

var (
	errDiffers    = errors.New("the user's object differs from the source")
	errMissing    = errors.New("the user does not have this object")
	errExtra      = errors.New("the user has this object, and the source does not")
	errIncomplete = errors.New("the user has the content, but the source withholds some of the object's tags or metadata")
	// errSourceEmpty needs an operator, because a user who deleted every object looks like one who was removed from the source after the switch.
	errSourceEmpty = errors.New("the source has no file of this user, so nothing was deleted; if the user has deleted them all, add --allow-empty")
)

type migration struct {
	config Config
	source location
	// serverName tells the source from another server with the same bucket and prefix.
	serverName string
	target     *service
	cluster    *client.Client
	// transfers runs the tasks of single objects, for all users.
	transfers errgroup.Group
	stop      context.CancelCauseFunc
	failures  failureStreak
	// hasSourceUser means that some user of the run has or had objects in the source.
	hasSourceUser atomic.Bool

	mutex  sync.Mutex
	result Result
}

// Run migrates every user of the source. A problem with one object or user does not
// end it, and is only counted in the result.
func Run(ctx context.Context, config Config) (_ Result, err error) {
	m := &migration{config: config}
	if err := m.connect(); err != nil {
		return Result{}, err
	}
	defer m.cluster.Close()
	ctx, m.stop = context.WithCancelCause(ctx)
	defer m.stop(nil)
	users, err := m.findUsers(ctx)
	if err != nil {
		return m.result, err
	}
	if config.Mode == ModeSync {
		if err := m.checkSourceHasFile(ctx, users); err != nil {
			return m.result, err
		}
	}
	var listings errgroup.Group
	listings.SetLimit(max(1, config.Concurrency/4))
	m.transfers.SetLimit(config.Concurrency)
	for batch := range slices.Chunk(users, userBatchSize) {
		if err = cmp.Or(context.Cause(ctx), m.createUsers(ctx, batch)); err != nil {
			break
		}
		for _, user := range batch {
			listings.Go(func() error {
				m.recordOutcome(ctx, user, user.prefix, m.migrateUser(ctx, user))
				return nil
			})
		}
	}
	err = errors.Join(err, listings.Wait(), m.transfers.Wait())
	if err == nil && m.result.Users > 0 && m.result.Problems == 0 && !m.hasSourceUser.Load() {
		err = fmt.Errorf("the source has no object for any of the %d users, as below %q, so its prefix or the list may be wrong", m.result.Users, users[0].prefix)
	}
	return m.result, cmp.Or(context.Cause(ctx), err)
}

func (m *migration) connect() error {
	parsed, err := url.Parse(m.config.Source)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || !parsed.Query().Has("endpoint") {
		return errors.New("the source does not have the form s3://BUCKET[/PREFIX]?endpoint=http[s]://HOST[:PORT][&region=REGION]")
	}
	cluster := m.config.Cluster
	source := &service{
		signer:       sigv4.NewSigner(m.config.SourceAccessKeyID, m.config.SourceSecretKey, cmp.Or(parsed.Query().Get("region"), client.DefaultRegion)),
		sessionToken: m.config.SourceSessionToken, client: newHTTPClient(nil, m.config.Concurrency), stallTimeout: sourceStallTimeout,
	}
	if source.endpoints, err = (client.Config{Endpoints: parsed.Query()["endpoint"]}).ParseEndpoints(); err != nil {
		return err
	}
	firstEndpoint := slices.MinFunc(source.endpoints, func(a, b url.URL) int { return strings.Compare(a.Host, b.Host) })
	m.serverName = strings.ToLower(cmp.Or(parsed.Query().Get("server"), firstEndpoint.Host))
	m.source = location{source, parsed.Host, strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")}
	m.target = &service{
		signer: sigv4.NewSigner(cluster.AccessKeyID, cluster.SecretAccessKey, cluster.Region),
		client: newHTTPClient(cluster.TLS, m.config.Concurrency), isTarget: true, probeTimeout: gatewayProbeTimeout, run: rand.Text(),
	}
	if m.target.endpoints, err = cluster.ParseEndpoints(); err != nil {
		return err
	}
	m.cluster, err = client.New(cluster)
	return err
}

// createUsers leaves an erased user erased.
func (m *migration) createUsers(ctx context.Context, users []sourceUser) error {
	if m.config.Mode == ModeCheck {
		return nil
	}
	userIDs := make([]string, len(users))
	for index, user := range users {
		userIDs[index] = user.id
	}
	_, err := m.cluster.CreateUsers(ctx, userIDs...)
	return err
}

func (m *migration) updateResult(update func(*Result)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.result)
	m.config.ReportProgress(m.result)
}

func (m *migration) recordOutcome(ctx context.Context, user sourceUser, sourceKey string, err error) {
	// The user may have been erased during the run.
	if err == nil || isUserErased(err) || ctx.Err() != nil {
		m.failures.reset()
		return
	}
	m.updateResult(func(result *Result) {
		result.Problems++
		m.config.ReportProblem(sourceKey, err)
	})
	isDifference := errors.Is(err, errDiffers) || errors.Is(err, errMissing) || errors.Is(err, errExtra) ||
		errors.Is(err, errIncomplete) || errors.Is(err, errOtherOrigin) || errors.Is(err, errOtherPrefix) || errors.Is(err, errSourceEmpty) ||
		errors.Is(err, errSelectedEarlier) || errors.Is(err, errEarlierRelease) || hasCode(err, adminapi.CodeMigrationRefused) || hasCode(err, "UserSuspended")
	if !isDifference {
		m.recordFailure(ctx, user, err)
	}
}

// migrateUser starts a task for each of the user's objects. It holds the user's listing
// in memory, so that it does not rely on the order of the source's.
func (m *migration) migrateUser(ctx context.Context, user sourceUser) error {
	previousOrigin, err := m.readOrigin(ctx, user)
	// The tag precedes the first object, and a source without objects for the user sets none.
	recordOrigin := sync.OnceValue(func() error { return m.recordOrigin(ctx, user, previousOrigin) })
	if err == nil && previousOrigin.isThisSource {
		_ = recordOrigin() // No write of an earlier run may follow the listing. A later call returns the error.
	}
	stored := map[string]listedObject{}
	if err == nil {
		_, err = location{service: m.target, bucket: user.id}.listObjects(ctx, "", func(object listedObject) { stored[object.Key] = object })
	}
	if hasStatus(err, http.StatusGone) {
		m.updateResult(func(result *Result) { result.ErasedUsers++ })
	}
	if err != nil && (m.config.Mode != ModeCheck || !hasStatus(err, http.StatusNotFound)) {
		return err
	}
	m.updateResult(func(result *Result) { result.Users++ })
	// The markers of subdirectories are copied, but they too outlast the deletion of all files.
	hasSourceObjects, hasSourceFiles := false, false
	startTask := func(name string, run func(source, target location) error) {
		source := location{m.source.service, m.source.bucket, user.prefix + name}
		m.transfers.Go(func() error {
			m.recordOutcome(ctx, user, source.key, run(source, location{m.target, user.id, name}))
			return nil
		})
	}
	_, err = location{m.source.service, m.source.bucket, user.prefix}.listObjects(ctx, "", func(original listedObject) {
		if isDirectoryMarker(original, user.prefix) {
			return
		}
		name := strings.TrimPrefix(original.Key, user.prefix)
		copied := stored[name]
		delete(stored, name)
		hasSourceObjects = true
		hasSourceFiles = hasSourceFiles || original.isFile()
		if recordOrigin() == nil {
			startTask(name, func(source, target location) error { return m.migrateObject(ctx, source, target, original, copied) })
		}
	})
	isFromSource := hasSourceObjects || previousOrigin.isThisSource
	if err == nil && isFromSource {
		m.hasSourceUser.Store(true)
		err = recordOrigin()
	}
	switch {
	case err == nil && !isFromSource && m.hasPaddedName(user):
		return errors.New("the source has no object under this name, whose surrounding spaces in --map may be a mistake")
	case err != nil || m.config.Mode == ModeCopy || len(stored) == 0:
		return err
	case !isFromSource:
		return errOtherOrigin
	case !hasSourceFiles && previousOrigin.wasSelected && m.config.SelectedUserIDs == nil:
		return errSelectedEarlier
	case !hasSourceFiles && m.config.Mode == ModeSync && !m.config.AllowsEmpty:
		return errSourceEmpty
	}
	for name, copied := range stored {
		startTask(name, func(source, target location) error { return m.deleteExtraObject(ctx, source, target, copied) })
	}
	return nil
}
