package migration

import (
	"context"
	"errors"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// buildReplaceCondition makes a late copy of a write change nothing that a later run has written.
func buildReplaceCondition(copied listedObject) http.Header {
	return http.Header{http.CanonicalHeaderKey(adminapi.MigrationHeader): {adminapi.MigrationReplace}, "If-Match": {copied.ETag}}
}

// migrateObject takes the entries of both listings. copied is zero if the user lacks the object.
func (m *migration) migrateObject(ctx context.Context, source, target location, original, copied listedObject) error {
	if target.key == "" {
		return errors.New("the object has content, and its name would be empty")
	}
	compare := func() error {
		return retryAttempts(ctx, 2*original.Size, func(ctx context.Context) error {
			return compareObjects(ctx, source, target, m.config.Mode != ModeCheck)
		})
	}
	difference := errMissing
	if copied.Key != "" {
		difference = compare()
	}
	if difference == nil {
		m.updateResult(func(result *Result) { result.UnchangedObjects++ })
	}
	addsObject := errors.Is(difference, errMissing) && m.config.Mode != ModeCheck
	replacesObject := errors.Is(difference, errDiffers) && m.config.Mode == ModeSync
	if !addsObject && !replacesObject {
		return difference
	}
	condition := http.Header{"If-None-Match": {"*"}}
	if replacesObject {
		condition = buildReplaceCondition(copied)
	}
	err := m.transferObject(ctx, source, target, original, condition)
	if hasStatus(err, http.StatusPreconditionFailed) {
		err = compare() // It may also be the result of an attempt whose response was lost.
	}
	if err == nil || errors.Is(err, errIncomplete) {
		m.updateResult(func(result *Result) {
			result.CopiedObjects, result.CopiedBytes = result.CopiedObjects+1, result.CopiedBytes+original.Size
		})
	}
	return err
}

// transferObject checks the copy against the source's ETag if it can, and else against a second
// read. One mismatch may be a corrupt read, and a second suggests an ETag that is no MD5.
func (m *migration) transferObject(ctx context.Context, source, target location, original listedObject, condition http.Header) error {
	const maxMismatchCount = 2
	mismatchCount, isVerifiable := 0, true
	return retryAttempts(ctx, 2*original.Size, func(ctx context.Context) error {
		if isVerifiable {
			err := copyObject(ctx, source, target, original, condition)
			if errors.Is(err, errETagMismatch) {
				mismatchCount++
			}
			if isVerifiable = !errors.Is(err, errUnverifiable) && mismatchCount < maxMismatchCount; isVerifiable {
				return err
			}
		}
		err := copyWithPlainReads(ctx, source, target, original, plainPartBytes, condition)
		if err == nil || errors.Is(err, errIncomplete) {
			m.updateResult(func(result *Result) { result.CopiedWithoutETag++ })
		}
		return err
	})
}

// deleteExtraObject deletes only what the source confirms to be absent, since a listing
// that leaves an object out does not prove that.
func (m *migration) deleteExtraObject(ctx context.Context, source, target location, copied listedObject) error {
	err := retryAttempts(ctx, 0, func(ctx context.Context) error {
		_, err := source.readHeader(ctx)
		return err
	})
	if !hasStatus(err, http.StatusNotFound) {
		return err
	}
	if m.config.Mode == ModeCheck {
		return errExtra
	}
	err = retryAttempts(ctx, 0, func(ctx context.Context) error {
		_, err := target.call(ctx, request{method: http.MethodDelete, header: buildReplaceCondition(copied)}, nil)
		if hasCode(err, "NoSuchKey") {
			return nil // The response to an earlier attempt was lost.
		}
		return err
	})
	if err == nil {
		m.updateResult(func(result *Result) { result.DeletedObjects++ })
	}
	return err
}
