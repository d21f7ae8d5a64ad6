package model

import (
	"context"
)

type migrationKey struct{}

// MigrationWrite describes a request of a migration.
type MigrationWrite struct {
	// Replaces means that it may change an existing object.
	Replaces bool
	Run      string
}

// WithMigrationWrite marks ctx as belonging to a request of a migration.
func WithMigrationWrite(ctx context.Context, write MigrationWrite) context.Context {
	return context.WithValue(ctx, migrationKey{}, write)
}

// GetMigrationWrite reports whether ctx belongs to a request of a migration.
func GetMigrationWrite(ctx context.Context) (write MigrationWrite, isMigration bool) {
	write, isMigration = ctx.Value(migrationKey{}).(MigrationWrite)
	return write, isMigration
}
