package s3api

import (
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// markMigration passes adminapi.MigrationHeader to the backend in the request's context.
func (x *exchange) markMigration() {
	replaces := x.GetHeader(adminapi.MigrationHeader) != adminapi.MigrationAdd
	x.Context = model.WithMigrationWrite(x.Context, model.MigrationWrite{Replaces: replaces, Run: strings.Clone(x.GetHeader(adminapi.MigrationRunHeader))})
}
