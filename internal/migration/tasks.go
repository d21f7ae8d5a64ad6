package migration

import (
	"context"
	"errors"
	"net/http"
)

// migrateObject takes the entries of both listings. copied is zero if the user lacks the object.
func (m *migration) migrateObject(ctx context.Context, source, target location, original, copied listedObject) error {
	if target.key == "" {
		return errors.New("the object has content, and its name would be empty")
	}
	isEqual := m.config.Mode == ModeCopy && copied.ETag == original.ETag && copied.Size == original.Size
	compare := func(ctx context.Context) (err error) {
		isEqual, err = compareObjects(ctx, source, target)
		return err
	}
	if copied.Key != "" && !isEqual {
		if err := retryAttempts(ctx, 2*original.Size, compare); err != nil {
			return err
		}
	}
	switch {
	case isEqual:
		m.updateResult(func(result *Result) { result.UnchangedObjects++ })
		return nil
	case copied.Key != "" && m.config.Mode != ModeSync:
		return errDiffers
	case m.config.Mode == ModeCheck:
		return errMissing
	}
	// The condition protects an object that the app has written since the listing.
	condition := http.Header{"If-None-Match": {"*"}}
	if m.config.Mode == ModeSync {
		condition = nil
	}
	err := retryAttempts(ctx, original.Size, func(ctx context.Context) error { return copyObject(ctx, source, target, original.ETag, condition) })
	if hasStatus(err, http.StatusPreconditionFailed) {
		// It may also be the result of an attempt whose response was lost.
		if err = retryAttempts(ctx, 2*original.Size, compare); err == nil && !isEqual {
			err = errDiffers
		}
	}
	if err == nil {
		m.updateResult(func(result *Result) {
			result.CopiedObjects, result.CopiedBytes = result.CopiedObjects+1, result.CopiedBytes+original.Size
		})
	}
	return err
}

// deleteExtraObject deletes only what the source confirms to be absent, since a listing
// that leaves an object out does not prove that.
func (m *migration) deleteExtraObject(ctx context.Context, source, target location) error {
	callObject := func(object location, method string) error {
		return retryAttempts(ctx, 0, func(ctx context.Context) error {
			_, err := object.call(ctx, request{method: method}, nil)
			return err
		})
	}
	if err := callObject(source, http.MethodHead); !hasStatus(err, http.StatusNotFound) {
		return err
	}
	if m.config.Mode == ModeCheck {
		return errExtra
	}
	err := callObject(target, http.MethodDelete)
	if err == nil {
		m.updateResult(func(result *Result) { result.DeletedObjects++ })
	}
	return err
}
