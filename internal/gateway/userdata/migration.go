package userdata

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// migrationState is the part of a BucketConfig that says what `shredstore migrate` may write.
// A client's first write sets migrationEnded before it commits. Every commit is conditional on
// the config's revision, so no write of a migration can follow it.
type migrationState string

const (
	migrationNotStarted migrationState = ""
	// migrationExclusive means that the migration wrote every object.
	migrationExclusive migrationState = "exclusive"
	// migrationAdditive means that the user had objects before, so the migration may only add others.
	migrationAdditive migrationState = "additive"
	migrationEnded    migrationState = "ended"
)

func (c *BucketConfig) findOriginTag() int {
	return slices.IndexFunc(c.Tags, func(tag model.Field) bool { return tag.Name == adminapi.MigrationTagKey })
}

// isMigrating includes a migration of an earlier release, which set only the tag.
func (c *BucketConfig) isMigrating() bool {
	return c.Migration != migrationEnded && (c.Migration != migrationNotStarted || c.findOriginTag() >= 0)
}

func (c *BucketConfig) getMigrationProgress() export.MigrationProgress {
	if c.Migration == migrationEnded {
		return export.MigrationProgress{IsEnded: true}
	}
	return export.MigrationProgress{Run: c.MigrationRun}
}

var errMigrationRefused = &model.Error{
	Status: http.StatusConflict, Code: adminapi.CodeMigrationRefused,
	Message: "Another client has written to this user, so the migration leaves the object as it is.",
}

// errReplicasMayReturn refuses a migration whose end may be recorded only in the lost replicas of the user's
// partition. Their merge would take the migration's writes for later ones than the client's.
var errReplicasMayReturn = errMigrationRefused.WithMessage("This user's partition was restored or recovered, and its earlier replicas may hold the app's writes. " +
	"Run 'shredstore partition returned recover' if any have returned, and then 'shredstore partition returned discard --missing'.")

// guardMigration refuses a write of a migration that could undo a write of a client or of a later run. At a client's
// first write it ends the migration. For a client it performs no I/O unless bucketFlags has flagMigrating. The
// caller's commit must be conditional on bucketFlags.
func (r *Request) guardMigration(bucketFlags CachedBucketFlags) error {
	write, isMigration := model.GetMigrationWrite(r.Context)
	if !isMigration && !bucketFlags.HasFlag(flagMigrating) {
		return nil
	}
	config, err := r.LoadConfig()
	switch {
	case err != nil:
		return err
	case !isMigration:
		return r.endMigration()
	case r.Storage.HasEarlierReplicas(r.KeyHandle.StorageID()):
		return errReplicasMayReturn
	case config.Migration == migrationNotStarted:
		return errEarlierRelease
	case config.isOfEarlierIncarnation(r.getIncarnationOrder()):
		return errEarlierIncarnation
	case config.Migration == migrationEnded, config.Migration == migrationAdditive && write.Replaces:
		return errMigrationRefused
	case config.MigrationRun != write.Run:
		return errMigrationRefused.WithMessage("Another run of the migration has visited this user since this one began.")
	}
	return nil
}

// errNotMigrating means that another request has ended the migration since the caller read the config.
var errNotMigrating = errors.New("the config has no migration to change")

// endMigration records that a client has written. That changes the config's revision, so storage refuses the caller's
// commit, which is then planned again.
func (r *Request) endMigration() error {
	// The write may be a deletion, which full disks must accept.
	err := r.TransactConfig(storageapi.Commit{IsDeletion: true}, func(config *BucketConfig) error {
		if !config.isMigrating() {
			return errNotMigrating
		}
		config.Migration, config.isProgressUpdate = migrationEnded, true
		return nil
	})
	if errors.Is(err, errNotMigrating) {
		return nil
	}
	return err
}

// BeginMigrationRun records the run and the origin of request in the config. It fails with OtherRunError if the
// user has another run.
func (r *Request) BeginMigrationRun(request adminapi.MigrationRequest) error {
	config, err := r.LoadOpenConfig()
	if err != nil || config.Migration == migrationEnded && config.findOriginTag() >= 0 {
		return err
	}
	if r.Storage.HasEarlierReplicas(r.KeyHandle.StorageID()) {
		return errReplicasMayReturn
	}
	if request.Resume {
		return r.startMigration(migrationExclusive, request)
	}
	if err = r.startMigration(migrationExclusive, request, storageapi.Condition{Prefix: true}); !errors.Is(err, storageapi.ErrConditionFailed) {
		return err
	}
	if err := r.startMigration(migrationAdditive, request); err != nil {
		return err
	}
	return r.promoteEmptyMigration(request.Run)
}

// promoteEmptyMigration makes the additive migration of run exclusive if the user has only records of tokens, which no
// condition of a commit can tell from objects. A client's write that the scan misses has ended the migration.
func (r *Request) promoteEmptyMigration(run string) error {
	const pageRecordCount = 64
	for stored, err := range r.ScanRecords(storageapi.Scan{Limit: pageRecordCount, ToleratesDamage: true}) {
		if err != nil {
			return err
		}
		if !isTokenRecord(stored) {
			return nil
		}
	}
	err := r.TransactConfig(storageapi.Commit{}, func(config *BucketConfig) error {
		if config.Migration != migrationAdditive || config.MigrationRun != run {
			return errNotMigrating
		}
		config.Migration = migrationExclusive
		return nil
	})
	if errors.Is(err, errNotMigrating) {
		return nil
	}
	return err
}

// OtherRunError holds the user's current run, which a MigrationRequest did not name.
type OtherRunError string

func (e OtherRunError) Error() string { return "the user's current migration run is " + string(e) }

func (r *Request) startMigration(state migrationState, request adminapi.MigrationRequest, conditions ...storageapi.Condition) error {
	tag := model.Field{Name: adminapi.MigrationTagKey, Value: request.Origin}
	return r.TransactConfig(storageapi.Commit{Conditions: conditions}, func(config *BucketConfig) error {
		if run := config.MigrationRun; run != "" && run != request.Run && run != request.PreviousRun {
			return OtherRunError(run)
		}
		previousState, incarnation := config.Migration, r.getIncarnationOrder()
		isRenewed := config.isOfEarlierIncarnation(incarnation)
		if isRenewed && !request.AssumesUnused {
			return errEarlierIncarnation
		} else if previousState == migrationNotStarted && request.Resume && !request.AssumesUnused {
			return errEarlierRelease
		}
		config.MigrationIncarnation = incarnation
		config.Migration, config.MigrationRun = cmp.Or(previousState, state), request.Run
		switch index := config.findOriginTag(); {
		case index < 0:
			config.Tags = append(config.Tags, tag)
			// The tag was removed, so the objects that exist are those of another origin.
			if previousState == migrationExclusive && !request.Resume {
				config.Migration = state
			}
		case request.Resume && previousState == migrationNotStarted, // The tag of an earlier release names no server.
			config.Tags[index].Value+adminapi.MigrationListedSuffix == tag.Value:
			config.Tags[index] = tag
		case config.Tags[index] != tag && config.Tags[index].Value != tag.Value+adminapi.MigrationListedSuffix:
			return errMigrationRefused.WithMessage("Another run has copied another prefix to this user.")
		default:
			// A config without a stored run may have one in its ciphertext, which a merge could not clear.
			config.isProgressUpdate = config.stored.Progress.Run != "" && !isRenewed
		}
		return nil
	})
}

// An open migration may replace objects only because every write of another client would have ended it. That holds within one
// incarnation of the user's partition. A merge of returned replicas can bring an open migration back beside writes that never saw it,
// and the command of release 0.4.0 or earlier left writes that cannot be told from the app's.
var (
	errEarlierIncarnation = errMigrationRefused.WithMessage("Another client has written to this user if the app already uses it, and the cluster cannot tell, " +
		"because the user's partition was restored or recovered during the migration. If the app does not use the user yet, continue with --assume-unused.")
	errEarlierRelease = errMigrationRefused.WithMessage("Another client has written to this user if the app already uses it, and the cluster cannot tell, " +
		"because an earlier release began the migration. If the app does not use the user yet, continue with --assume-unused.")
)

// isOfEarlierIncarnation reports whether c has an open migration that was last permitted in another incarnation than order.
func (c *BucketConfig) isOfEarlierIncarnation(order uint64) bool {
	return c.Migration != migrationNotStarted && c.Migration != migrationEnded && c.MigrationIncarnation != order
}

// getIncarnationOrder returns that of the user's partition.
func (r *Request) getIncarnationOrder() uint64 {
	return r.Storage.GetIncarnationOrder(r.KeyHandle.StorageID())
}
