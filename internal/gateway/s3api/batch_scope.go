package s3api

import (
	"cmp"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

// authorizeBatchOperation requires what the S3 requests with the effect of operation would require.
func (x *exchange) authorizeBatchOperation(operation *model.BatchOperation) error {
	ref, source := model.ObjectRef{Bucket: x.Bucket, Key: operation.Key}, model.ObjectRef{Bucket: x.Bucket, Key: operation.Source}
	switch operation.Type {
	case model.BatchPut:
		return cmp.Or(x.RequirePermission(canWrite), x.CheckScope(temporary.PutObject, ref))
	case model.BatchDelete:
		return cmp.Or(x.RequirePermission(canWrite), x.CheckScope(temporary.DeleteObject, ref))
	case model.BatchRename:
		return cmp.Or(x.RequirePermission(canRead), x.RequirePermission(canWrite),
			x.CheckScope(temporary.GetObject, source), x.CheckScope(temporary.DeleteObject, source), x.CheckScope(temporary.PutObject, ref))
	default:
		return cmp.Or(x.RequirePermission(canRead), x.CheckScope(temporary.GetObject, ref))
	}
}
