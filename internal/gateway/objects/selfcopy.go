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
	version, err := FindVersion(r, object, model.NullVersionID)
	if errors.Is(err, model.ErrNoSuchVersion) {
		return model.ErrCopySourceChanged
	} else if err != nil {
		return err
	}
	if actual := describeObject(r, &version); actual.ETag != expected.ETag || !actual.LastModified.Equal(expected.LastModified) ||
		!slices.Equal(actual.Headers, expected.Headers) || !slices.Equal(actual.Tags, expected.Tags) {
		return model.ErrCopySourceChanged
	}
	r.Transaction.RequireRevision(version.Key, version.Revision)
	return nil
}
