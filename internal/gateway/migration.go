package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

const maxOriginBytes = 64

// migrationState is the part of a bucketConfig that says what `shredstore migrate` may write.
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

func (s migrationState) isActive() bool { return s == migrationExclusive || s == migrationAdditive }

var errMigrationRefused = &s3api.Error{
	Status: http.StatusConflict, Code: adminapi.CodeMigrationRefused,
	Message: "Another client has written to this user, so the migration leaves the object as it is.",
}

// guardMigration refuses a migration's write that could undo a client's, and ends the migration
// at a client's write. For a client it performs no I/O unless the cached policy has a migration.
// The commit must be conditional on policy.
func (r *userRequest) guardMigration(policy bucketPolicy) error {
	isMigration, replaces := s3api.GetMigrationWrite(r.ctx)
	if policy.hasFlag(policyMigrating) == isMigration && !replaces {
		return nil
	}
	if !isMigration {
		// policy is outdated afterwards, so the commit is refused and planned again.
		// The write may be a deletion, which full disks must accept, and the config does not grow.
		return r.transactConfig(storageapi.Commit{IsDeletion: true}, func(config *bucketConfig) error {
			config.Migration = migrationEnded
			return nil
		})
	}
	config, err := r.loadConfig()
	switch {
	case err != nil:
		return err
	case config.Migration == migrationNotStarted:
		return errMigrationRefused.WithMessage("An earlier release began this user's migration. If the app does not use the user yet, continue it with --file.")
	case config.Migration == migrationExclusive, config.Migration == migrationAdditive && !replaces:
		return nil
	}
	return errMigrationRefused
}

// handleStartMigration sets the origin tag, and the state unless the user's migration has started before.
func (b *backend) handleStartMigration(ctx context.Context, request *s3api.AdminRequest) (int, any, error) {
	var body adminapi.MigrationRequest
	if err := request.DecodeJSON(&body); err != nil {
		return 0, nil, err
	}
	if err := errors.Join(adminapi.ValidateUserID(request.PathValues["user"]), b.getClusterVersion().Require(wire.ClusterVersion4, "a migration")); err != nil {
		return 0, nil, s3api.ErrInvalidArgument.WithMessage("%v", err)
	}
	if len(body.Origin) > maxOriginBytes {
		return 0, nil, s3api.ErrInvalidArgument.WithMessage("origin exceeds %d bytes", maxOriginBytes)
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return http.StatusOK, struct{}{}, b.runForUser(ctx, request.PathValues["user"], func(r *userRequest) error {
		config, err := r.loadOpenConfig()
		tag := s3api.Field{Name: adminapi.MigrationTagKey, Value: body.Origin}
		if err != nil || config.Migration != migrationNotStarted && slices.Contains(config.Tags, tag) {
			return err
		}
		if body.Resume {
			return r.startMigration(migrationExclusive, tag, true)
		}
		if err = r.startMigration(migrationExclusive, tag, false, storageapi.Condition{Prefix: true}); errors.Is(err, storageapi.ErrConditionFailed) {
			return r.startMigration(migrationAdditive, tag, false)
		}
		return err
	})
}

func (r *userRequest) startMigration(state migrationState, tag s3api.Field, isResumption bool, conditions ...storageapi.Condition) error {
	return r.transactConfig(storageapi.Commit{Conditions: conditions}, func(config *bucketConfig) error {
		previousState := config.Migration
		config.Migration = cmp.Or(previousState, state)
		switch index := slices.IndexFunc(config.Tags, func(other s3api.Field) bool { return other.Name == tag.Name }); {
		case index < 0:
			config.Tags = append(config.Tags, tag)
			// The tag was removed, so the objects that exist are those of another origin.
			if previousState == migrationExclusive && !isResumption {
				config.Migration = state
			}
		case isResumption && previousState == migrationNotStarted, // The tag of an earlier release names no server.
			config.Tags[index].Value+adminapi.MigrationListedSuffix == tag.Value:
			config.Tags[index] = tag
		case config.Tags[index] != tag && config.Tags[index].Value != tag.Value+adminapi.MigrationListedSuffix:
			return errMigrationRefused.WithMessage("Another run has copied another prefix to this user.")
		}
		return nil
	})
}
