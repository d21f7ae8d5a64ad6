package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

const (
	heldVersionsPerPage           = 256
	maxConcurrentVisibilityChecks = 64
	// maxHeldContentBytes is the content of one response.
	maxHeldContentBytes = 4 * envelope.ChunkBytes
	// firstLiveCursor precedes every record key. The live versions of a suspended user follow
	// the retained ones.
	firstLiveCursor = "00"
)

var (
	errNoHeldVersion = fmt.Errorf("the user has no held version with this ID: %w", wire.ErrNotFound)
	// No write replaces a held version, so a client gains nothing by repeating the request.
	errHeldContentLost = fmt.Errorf("the version's content is lost; see `shredstore damage list`: %w", wire.ErrNotFound)
	errNotSuspended    = fmt.Errorf("the after parameter names a live version, and the user is not suspended: %w", wire.ErrInvalid)
)

func (b *backend) listHeldVersionRoutes() []s3api.AdminRoute {
	return []s3api.AdminRoute{
		newAdminRoute(http.MethodGet, "held-versions/{user}", wire.PermissionHold, b.serveHeldVersions((*userRequest).listHeldVersions), "after"),
		newAdminRoute(http.MethodGet, "held-versions/{user}/{id}", wire.PermissionHold, b.serveHeldVersions((*userRequest).readHeldVersion), "offset"),
	}
}

// serveHeldVersions requires the read permission as well, because the hold permission
// alone must not reveal a user's objects.
func (b *backend) serveHeldVersions(serve func(*userRequest, *s3api.AdminRequest) (any, error)) adminHandler {
	return func(ctx context.Context, request *s3api.AdminRequest) (int, any, error) {
		if request.AccessKey.Permissions&wire.PermissionRead == 0 {
			return 0, nil, fmt.Errorf("held versions need both the hold and the read permission: %w", wire.ErrDenied)
		}
		// The response is encoded here, because the request's plaintext is zeroed when it ends.
		response, err := serveUser(ctx, b, request.PathValues["user"], func(r *userRequest) (s3api.EncodedJSON, error) {
			response, err := serve(r, request)
			if err != nil {
				return nil, err
			}
			return json.Marshal(response)
		})
		return http.StatusOK, response, err
	}
}

func (r *userRequest) listHeldVersions(request *s3api.AdminRequest) (any, error) {
	after, err := hex.DecodeString(request.Query.Get("after"))
	if err != nil {
		return nil, s3api.ErrInvalidArgument.WithMessage("The after parameter is not hexadecimal.")
	}
	if len(after) == 0 {
		// A due version must not be listed as live, nor be left out of the held ones.
		if err := r.expireDueRecords(); err != nil {
			return nil, err
		}
	}
	state, err := r.getUserState()
	isLive := len(after) > 0 && !storageapi.IsRetainedKey(after)
	if err != nil || isLive && state != keyapi.UserSuspended {
		return nil, cmp.Or(err, errNotSuspended)
	}
	page, err := r.storage.Scan(r.ctx, storageapi.Scan{
		User: r.keyHandle.StorageID(), After: after, Limit: heldVersionsPerPage, IncludeValues: true, IsRetained: !isLive, ToleratesDamage: true,
	})
	if err != nil {
		return nil, err
	}
	var response adminapi.HeldVersionsResponse
	if !page.More && !isLive && state == keyapi.UserSuspended {
		response.After = firstLiveCursor
	}
	if page.More {
		response.After = hex.EncodeToString(page.Records[len(page.Records)-1].Key)
	}
	response.Versions, err = r.describeHeldRecords(page.Records, isLive, !isLive && state != keyapi.UserClosed)
	return response, err
}

// describeHeldRecords returns those of records that have content and, with omitsVisible, that clients cannot read.
func (r *userRequest) describeHeldRecords(records []storageapi.Record, isLive, omitsVisible bool) ([]adminapi.HeldVersion, error) {
	versions := make([]adminapi.HeldVersion, len(records))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentVisibilityChecks)
	for index := range records {
		id := hex.EncodeToString(records[index].Key)
		if len(records[index].Meta) == 0 {
			versions[index] = adminapi.HeldVersion{ID: id, IsLive: isLive, IsDamaged: true}
			continue
		}
		version, err := r.decryptRecord(&records[index])
		if err != nil {
			return nil, cmp.Or(err, checks.Wait())
		}
		// A delete marker and a dropped value have no content, and the parts of an upload are no object yet.
		if version.DeleteMarker || version.expiry.HasNoValue || !version.isVersion() {
			continue
		}
		if versions[index] = describeHeldVersion(id, isLive, &version); !omitsVisible {
			continue
		}
		checks.Go(func() error {
			isVisible, err := serveUser(r.ctx, r.backend, r.bucket, func(check *userRequest) (bool, error) { return check.isStillVisible(&version) })
			if isVisible {
				versions[index].ID = ""
			}
			return err
		})
	}
	err := checks.Wait()
	return slices.DeleteFunc(versions, func(version adminapi.HeldVersion) bool { return version.ID == "" }), err
}

// isStillVisible reports whether a retained version exists unchanged and intact. Storage cannot tell
// a version that moves to another record, as when it becomes noncurrent, from one that is overwritten.
func (r *userRequest) isStillVisible(retained *record) (bool, error) {
	versionID := s3api.NullVersionID
	if retained.VersionID != (envelope.ID{}) {
		versionID = formatID(retained.VersionID)
	}
	visible, err := r.findVersion(retained.key.Object, versionID)
	if errors.Is(err, s3api.ErrNoSuchVersion) || errors.Is(err, s3api.ErrNoSuchBucket) || errors.Is(err, wire.ErrCorrupt) {
		return false, nil
	}
	return err == nil && visible.ModifiedMillis == retained.ModifiedMillis && visible.ETag == retained.ETag &&
		slices.Equal(visible.Tags, retained.Tags) && slices.Equal(visible.Headers, retained.Headers), err
}

func describeHeldVersion(id string, isLive bool, version *record) adminapi.HeldVersion {
	convertFields := func(fields []envelope.Field) map[string]string {
		converted := make(map[string]string, len(fields))
		for _, field := range fields {
			converted[field.Name] = field.Value
		}
		return converted
	}
	held := adminapi.HeldVersion{
		ID: id, Key: version.Name, SizeBytes: version.Size, ETag: version.ETag, LastModified: version.getLastModified().UTC(),
		Headers: convertFields(version.Headers), Tags: convertFields(version.Tags), IsLive: isLive,
	}
	if version.VersionID != (envelope.ID{}) {
		held.VersionID = formatID(version.VersionID)
	}
	return held
}

func (r *userRequest) readHeldVersion(request *s3api.AdminRequest) (any, error) {
	offset, err := strconv.ParseInt(cmp.Or(request.Query.Get("offset"), "0"), 10, 64)
	if err != nil || offset < 0 {
		return nil, s3api.ErrInvalidArgument.WithMessage("The offset parameter is not a number of bytes.")
	}
	key, err := hex.DecodeString(request.PathValues["id"])
	if err != nil {
		return nil, errNoHeldVersion
	}
	isLive := !storageapi.IsRetainedKey(key)
	page, err := r.storage.Scan(r.ctx, storageapi.Scan{User: r.keyHandle.StorageID(), Prefix: key, Limit: 1, IncludeValues: true, IsRetained: !isLive})
	if err != nil {
		return nil, err
	}
	if len(page.Records) == 0 || !bytes.Equal(page.Records[0].Key, key) {
		return nil, errNoHeldVersion
	}
	if isLive {
		// After a cancellation the version could be replaced between two requests.
		if state, err := r.getUserState(); err != nil || state != keyapi.UserSuspended {
			return nil, cmp.Or(err, errNoHeldVersion)
		}
	}
	version, err := r.decryptRecord(&page.Records[0])
	if err == nil && version.expiry.HasNoValue {
		return nil, errNoHeldVersion
	}
	if err != nil || offset >= version.Size {
		return adminapi.HeldContentResponse{}, err
	}
	if len(version.Blobs) == 0 {
		return adminapi.HeldContentResponse{Content: version.Inline[offset:]}, nil
	}
	content := make([]byte, min(version.Size-offset, maxHeldContentBytes))
	r.plaintext.Adopt(content)
	reader, err := r.openBlobReader(r.ctx, request.PathValues["user"], blobCursor{blobs: version.Blobs, blobRefs: version.blobRefs, offset: offset, remaining: int64(len(content))})
	if err == nil {
		defer reader.Close()
		_, err = io.ReadFull(reader, content)
	}
	if errors.Is(err, errBlobReclaimed) {
		return nil, errHeldContentLost
	}
	return adminapi.HeldContentResponse{Content: content}, err
}
