package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/objects"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/transfer"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

const (
	heldVersionsPerPage           = 256
	maxConcurrentVisibilityChecks = 64
	// maxHeldContentBytes is the content of one response.
	maxHeldContentBytes = 4 * envelope.ChunkBytes
	// firstLiveCursor precedes every record key. Live versions follow the retained ones.
	firstLiveCursor = "00"
	// fingerprintSeparator precedes the fingerprint in the ID of a live version that can be replaced.
	fingerprintSeparator = "-"
)

var (
	errNoHeldVersion = fmt.Errorf("the user has no held version with this ID: %w", wire.ErrNotFound)
	// No write replaces a held version, so a client gains nothing by repeating the request.
	errHeldContentLost = fmt.Errorf("the version's content is lost; see `shredstore damage list`: %w", wire.ErrNotFound)
	errNoLiveVersions  = fmt.Errorf("the after parameter names a live version, and the user is no longer suspended or held: %w", wire.ErrInvalid)
)

func (h *handlers) listHeldVersionRoutes() []model.AdminRoute {
	return []model.AdminRoute{
		newAdminRoute(http.MethodGet, "held-versions/{user}", wire.PermissionHold, h.serveHeldVersions(listHeldVersions), "after", "live"),
		newAdminRoute(http.MethodGet, "held-versions/{user}/{id}", wire.PermissionHold, h.serveHeldVersions(readHeldVersion), "offset"),
	}
}

// serveHeldVersions requires the read permission as well, because the hold permission
// alone must not reveal a user's objects.
func (h *handlers) serveHeldVersions(serve func(*userdata.Request, *model.AdminRequest) (any, error)) adminHandler {
	return func(ctx context.Context, request *model.AdminRequest) (int, any, error) {
		if request.AccessKey.Permissions&wire.PermissionRead == 0 {
			return 0, nil, fmt.Errorf("held versions need both the hold and the read permission: %w", wire.ErrDenied)
		}
		// The response is encoded here, because the request's plaintext is zeroed when it ends.
		response, err := userdata.Serve(ctx, h.Store, request.PathValues["user"], func(r *userdata.Request) (model.EncodedJSON, error) {
			response, err := serve(r, request)
			if err != nil {
				return nil, err
			}
			return model.EncodeJSON(response)
		})
		return http.StatusOK, response, err
	}
}

func listHeldVersions(r *userdata.Request, request *model.AdminRequest) (any, error) {
	after, err := hex.DecodeString(request.Query.Get("after"))
	if err != nil {
		return nil, model.ErrInvalidArgument.WithMessage("The after parameter is not hexadecimal.")
	}
	if len(after) == 0 {
		// A due version must not be listed as live, nor be left out of the held ones.
		if err := lifecycle.ExpireDueRecords(r); err != nil {
			return nil, err
		}
	}
	scope, err := getHeldScope(r, request)
	isLive := len(after) > 0 && !storageapi.IsRetainedKey(after)
	if err != nil || isLive && !scope.listsLive {
		return nil, cmp.Or(err, errNoLiveVersions)
	}
	page, err := r.Storage.Scan(r.Context, storageapi.Scan{
		User: r.KeyHandle.StorageID(), After: after, Limit: heldVersionsPerPage, IncludeValues: true, IsRetained: !isLive, ToleratesDamage: true,
	})
	if err != nil {
		return nil, err
	}
	var response adminapi.HeldVersionsResponse
	if !page.More && !isLive && scope.listsLive {
		response.After = firstLiveCursor
	}
	if page.More {
		response.After = hex.EncodeToString(page.Records[len(page.Records)-1].Key)
	}
	response.Versions, err = describeHeldRecords(r, page.Records, isLive, scope)
	return response, err
}

// heldScope says which versions a listing has besides those that only the hold keeps.
type heldScope struct {
	isClosed, listsLive bool
	// toleratesWrites means that the listing stays complete, and each ID names one version, while clients write.
	toleratesWrites bool
}

func getHeldScope(r *userdata.Request, request *model.AdminRequest) (heldScope, error) {
	state, err := r.GetUserState()
	scope := heldScope{isClosed: state == keyapi.UserClosed, listsLive: state == keyapi.UserSuspended}
	if err != nil || !request.Query.Has("live") {
		return scope, err
	}
	// A gateway of release 0.5.0 gives the same status, and could not serve the IDs.
	if request.Query.Get("live") != "true" || r.GetClusterVersion() < wire.ClusterVersion5 {
		return scope, model.ErrInvalidArgument.WithMessage("The live parameter must be true, and needs cluster version %d.", wire.ClusterVersion5)
	}
	page, err := r.KeyService.GetSchedules(r.Context, []string{r.Bucket})
	if err != nil {
		return scope, err
	}
	scope.listsLive = scope.listsLive || page.Schedules[0].IsHeld && !scope.isClosed
	scope.toleratesWrites = scope.listsLive
	return scope, nil
}

// computeFingerprint differs between the versions that one record holds in turn.
func computeFingerprint(version *userdata.Record) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %d %d %q", version.VersionID, version.ModifiedMillis, version.Size, version.ETag))
	return hex.EncodeToString(digest[:16])
}

// describeHeldRecords describes those of records that have content. A retained version that clients can still read is
// omitted, because the live pages list it. With scope.toleratesWrites it is listed as live instead, because a write
// may have moved it to a record that the live pages have already passed.
func describeHeldRecords(r *userdata.Request, records []storageapi.Record, isLive bool, scope heldScope) ([]adminapi.HeldVersion, error) {
	versions := make([]adminapi.HeldVersion, len(records))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentVisibilityChecks)
	for index := range records {
		id := hex.EncodeToString(records[index].Key)
		if len(records[index].Meta) == 0 {
			versions[index] = adminapi.HeldVersion{ID: id, IsLive: isLive, IsDamaged: true}
			continue
		}
		var version userdata.Record
		if err := r.DecryptRecord(&records[index], &version); err != nil {
			return nil, cmp.Or(err, checks.Wait())
		}
		// A delete marker and a dropped value have no content, and the parts of an upload are no object yet.
		if version.DeleteMarker || version.Expiry.HasNoValue || !version.IsVersion() {
			continue
		}
		if isLive && scope.toleratesWrites {
			id += fingerprintSeparator + computeFingerprint(&version)
		}
		versions[index] = describeHeldVersion(id, isLive, &version)
		if isLive || scope.isClosed {
			continue
		}
		checks.Go(func() error {
			isVisible, err := userdata.Serve(r.Context, r.Store, r.Bucket, func(check *userdata.Request) (bool, error) { return isStillVisible(check, &version) })
			versions[index].IsLive = isVisible
			if isVisible && !scope.toleratesWrites {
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
func isStillVisible(r *userdata.Request, retained *userdata.Record) (bool, error) {
	versionID := model.NullVersionID
	if retained.VersionID != (envelope.ID{}) {
		versionID = objects.FormatID(retained.VersionID)
	}
	var visible userdata.Record
	err := objects.FindVersion(r, retained.Key.Object, versionID, &visible)
	if errors.Is(err, model.ErrNoSuchVersion) || errors.Is(err, model.ErrNoSuchBucket) || errors.Is(err, wire.ErrCorrupt) {
		return false, nil
	}
	return err == nil && visible.ModifiedMillis == retained.ModifiedMillis && visible.ETag == retained.ETag &&
		slices.Equal(visible.Tags, retained.Tags) && slices.Equal(visible.Headers, retained.Headers), err
}

func describeHeldVersion(id string, isLive bool, version *userdata.Record) adminapi.HeldVersion {
	convertFields := func(fields []envelope.Field) map[string]string {
		converted := make(map[string]string, len(fields))
		for _, field := range fields {
			converted[field.Name] = field.Value
		}
		return converted
	}
	held := adminapi.HeldVersion{
		ID: id, Key: version.Name, SizeBytes: version.Size, ETag: version.ETag, LastModified: version.GetLastModified().UTC(),
		Headers: convertFields(version.Headers), Tags: convertFields(version.Tags), IsLive: isLive,
	}
	if version.VersionID != (envelope.ID{}) {
		held.VersionID = objects.FormatID(version.VersionID)
	}
	return held
}

func readHeldVersion(r *userdata.Request, request *model.AdminRequest) (any, error) {
	offset, err := strconv.ParseInt(cmp.Or(request.Query.Get("offset"), "0"), 10, 64)
	if err != nil || offset < 0 {
		return nil, model.ErrInvalidArgument.WithMessage("The offset parameter is not a number of bytes.")
	}
	encodedKey, fingerprint, hasFingerprint := strings.Cut(request.PathValues["id"], fingerprintSeparator)
	key, err := hex.DecodeString(encodedKey)
	if err != nil {
		return nil, errNoHeldVersion
	}
	isLive := !storageapi.IsRetainedKey(key)
	page, err := r.Storage.Scan(r.Context, storageapi.Scan{User: r.KeyHandle.StorageID(), Prefix: key, Limit: 1, IncludeValues: true, IsRetained: !isLive})
	if err != nil {
		return nil, err
	}
	if len(page.Records) == 0 || !bytes.Equal(page.Records[0].Key, key) {
		return nil, errNoHeldVersion
	}
	if isLive && !hasFingerprint {
		// After a cancellation the version could be replaced between two requests.
		if state, err := r.GetUserState(); err != nil || state != keyapi.UserSuspended {
			return nil, cmp.Or(err, errNoHeldVersion)
		}
	}
	var version userdata.Record
	err = r.DecryptRecord(&page.Records[0], &version)
	if err == nil && (version.Expiry.HasNoValue || hasFingerprint && computeFingerprint(&version) != fingerprint) {
		return nil, errNoHeldVersion
	}
	var response adminapi.HeldContentResponse
	if err == nil {
		response.Content, err = readVersionContent(r, &version, offset)
	}
	return response, err
}

// readVersionContent returns up to maxHeldContentBytes of version from offset, which are valid until the request ends.
func readVersionContent(r *userdata.Request, version *userdata.Record, offset int64) ([]byte, error) {
	if offset >= version.Size {
		return nil, nil
	} else if len(version.Blobs) == 0 {
		return version.Inline[offset:], nil
	}
	content := make([]byte, min(version.Size-offset, maxHeldContentBytes))
	r.Plaintext.Adopt(content)
	reader, err := transfer.NewContent(r.Store, r.Bucket, version).OpenRange(r.Context, offset, int64(len(content)))
	if err == nil {
		defer reader.Close()
		_, err = io.ReadFull(reader, content)
	}
	if errors.Is(err, transfer.ErrBlobReclaimed) {
		return nil, errHeldContentLost
	}
	return content, err
}
