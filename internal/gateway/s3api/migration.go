package s3api

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

type migrationKey struct{}

// markMigration passes adminapi.MigrationHeader to the backend in the request's context.
func (x *exchange) markMigration() {
	if value := x.getHeader(adminapi.MigrationHeader); value != "" {
		x.ctx = context.WithValue(x.ctx, migrationKey{}, value != adminapi.MigrationAdd)
	}
}

// GetMigrationWrite reports whether ctx belongs to a request of a migration, and whether
// that may change an existing object.
func GetMigrationWrite(ctx context.Context) (isMigration, replaces bool) {
	replaces, isMigration = ctx.Value(migrationKey{}).(bool)
	return isMigration, replaces
}
