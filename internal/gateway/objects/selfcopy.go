package objects

import (
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// requireNullVersion fails with model.ErrCopySourceChanged unless the null version of object is still expected, and
// makes the transaction conditional on it. It does nothing if expected is nil. It compares contents and not
// revisions, because a new expiry hint or a move to the noncurrent record changes only the revision.
func requireNullVersion(r *userdata.Request, object envelope.ObjectID, expected *model.ObjectInfo) error {
	if expected == nil {
		return nil
	}
	var version userdata.Record
	err := FindVersion(r, object, model.NullVersionID, &version)
	if errors.Is(err, model.ErrNoSuchVersion) {
		return model.ErrCopySourceChanged
	} else if err != nil {
		return err
	}
	if version.ETag != expected.ETag || !version.GetLastModified().Equal(expected.LastModified) ||
		!slices.Equal(version.Headers, expected.Headers) || !slices.Equal(version.Tags, expected.Tags) {
		return model.ErrCopySourceChanged
	}
	r.Transaction.RequireRevision(version.Key, version.Revision)
	return nil
}
