package s3api

import (
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// markMigration passes adminapi.MigrationHeader to the backend in the request's context.
func (x *exchange) markMigration() {
	if value := x.GetHeader(adminapi.MigrationHeader); value != "" {
		x.isMigration = true
		run := strings.Clone(x.GetHeader(adminapi.MigrationRunHeader))
		x.Context = model.WithMigrationWrite(x.Context, model.MigrationWrite{Replaces: value != adminapi.MigrationAdd, Run: run})
	}
}
