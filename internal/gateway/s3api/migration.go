package s3api

import (
	"context"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

type migrationKey struct{}

// MigrationWrite describes a request of a migration.
type MigrationWrite struct {
	// Replaces means that it may change an existing object.
	Replaces bool
	Run      string
}

// markMigration passes adminapi.MigrationHeader to the backend in the request's context.
func (x *exchange) markMigration() {
	if value := x.getHeader(adminapi.MigrationHeader); value != "" {
		x.isMigration = true
		x.ctx = context.WithValue(x.ctx, migrationKey{}, MigrationWrite{value != adminapi.MigrationAdd, strings.Clone(x.getHeader(adminapi.MigrationRunHeader))})
	}
}

// GetMigrationWrite reports whether ctx belongs to a request of a migration.
func GetMigrationWrite(ctx context.Context) (write MigrationWrite, isMigration bool) {
	write, isMigration = ctx.Value(migrationKey{}).(MigrationWrite)
	return write, isMigration
}
