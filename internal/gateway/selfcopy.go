package gateway

import (
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// requireNullVersion makes the transaction conditional on the null version of object, which must still
// be expected, unless that is nil. It compares no revisions, because a new hint or an expiry's demotion changes them.
func (r *userRequest) requireNullVersion(object envelope.ObjectID, expected *model.ObjectInfo) error {
	if expected == nil {
		return nil
	}
	version, err := r.findVersion(object, model.NullVersionID)
	if errors.Is(err, model.ErrNoSuchVersion) {
		return model.ErrCopySourceChanged
	} else if err != nil {
		return err
	}
	if actual := r.describeObject(&version); actual.ETag != expected.ETag || !actual.LastModified.Equal(expected.LastModified) ||
		!slices.Equal(actual.Headers, expected.Headers) || !slices.Equal(actual.Tags, expected.Tags) {
		return model.ErrCopySourceChanged
	}
	r.transaction.requireRevision(version.key, version.revision)
	return nil
}
