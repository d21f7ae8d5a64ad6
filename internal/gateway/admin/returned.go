package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/objects"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// The routes in this file export what the merge of returned replicas has left. Only a
// gateway decrypts those records, under the key of their user, so an erased user has none.

var errNoReturnedRecord = fmt.Errorf("the replica has no record of the user at this position: %w", wire.ErrNotFound)

func (h *handlers) listReturnedRoutes() []model.AdminRoute {
	const path = "partitions/returned/"
	return []model.AdminRoute{
		newAdminRoute(http.MethodGet, path+"records", wire.PermissionAdmin, h.handleListReturnedRecords, "replica", "job", "after"),
		newAdminRoute(http.MethodPost, path+"owners", wire.PermissionAdmin, h.handleOwnerLookup),
		// The records include held copies and those of suspended users.
		newAdminRoute(http.MethodGet, path+"records/{user}", wire.PermissionHold, h.serveHeldVersions(readReturnedRecord), "replica", "position", "offset"),
	}
}

func fetchReturnedRecords(ctx context.Context, controller *placement.Client, request placement.ReturnedRecordsRequest) (placement.ReturnedRecords, error) {
	return transport.CallJSON[placement.ReturnedRecords](ctx, controller, transport.LaneBulk, placement.MethodReadReturnedRecords, request)
}

func (h *handlers) handleListReturnedRecords(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	query := request.Query
	if query.Get("job") == "" {
		return 0, nil, model.ErrInvalidArgument.WithMessage("The job parameter is missing.")
	}
	page, err := fetchReturnedRecords(ctx, h.Controller, placement.ReturnedRecordsRequest{ReplicaID: query.Get("replica"), JobID: query.Get("job"), Position: query.Get("after")})
	response := adminapi.ReturnedRecordsResponse{Records: []adminapi.ReturnedRecordRef{}, After: page.NextPosition}
	for _, record := range page.Records {
		response.Records = append(response.Records, adminapi.ReturnedRecordRef{Position: record.Position, StorageID: hex.EncodeToString(record.User[:])})
	}
	return http.StatusOK, response, err
}

func (h *handlers) handleOwnerLookup(ctx context.Context, request *model.AdminRequest) (int, any, error) {
	var lookup adminapi.OwnerLookup
	if err := request.DecodeJSON(&lookup); err != nil {
		return 0, nil, err
	} else if len(lookup.StorageIDs) > adminapi.MaxOwnerLookupCount {
		return 0, nil, storageapi.NewLimitError("storage ID count", len(lookup.StorageIDs), adminapi.MaxOwnerLookupCount)
	}
	isRequested := map[string]bool{}
	for _, storageID := range lookup.StorageIDs {
		isRequested[storageID] = true
	}
	page, err := h.KeyService.ListUsers(ctx, lookup.Cursor, keyapi.MaxBatchUserCount)
	response := adminapi.OwnerLookupResponse{Users: map[string]string{}, Cursor: page.NextCursor}
	for _, user := range page.Users {
		if storageID := hex.EncodeToString(user.StorageID[:]); isRequested[storageID] {
			response.Users[storageID] = user.ID
		}
	}
	return http.StatusOK, response, err
}

func readReturnedRecord(r *userdata.Request, request *model.AdminRequest) (any, error) {
	query := request.Query
	offset, err := strconv.ParseInt(cmp.Or(query.Get("offset"), "0"), 10, 64)
	if request.AccessKey.Permissions&wire.PermissionAdmin == 0 {
		return nil, fmt.Errorf("returned records need the admin, the hold and the read permission: %w", wire.ErrDenied)
	} else if err != nil || offset < 0 || query.Get("position") == "" {
		return nil, model.ErrInvalidArgument.WithMessage("The position parameter is missing, or the offset parameter is not a number of bytes.")
	}
	page, err := fetchReturnedRecords(r.Context, r.Controller, placement.ReturnedRecordsRequest{ReplicaID: query.Get("replica"), Position: query.Get("position")})
	if err != nil || len(page.Records) != 1 || page.Records[0].User != r.KeyHandle.StorageID() {
		return nil, cmp.Or(err, errNoReturnedRecord)
	}
	decoder := wire.NewDecoder(page.Records[0].Encoded)
	stored := storageapi.DecodeRecord(decoder)
	switch {
	case decoder.Finish() != nil:
		return nil, errNoReturnedRecord
	case len(stored.Key) == 0:
		return describeReturnedSettings(r, stored.Value)
	case stored.Deleted:
		return describeReturnedDeletion(r, stored.Key, query.Get("position"))
	case len(stored.Meta) == 0:
		return nil, fmt.Errorf("the record is damaged in the returned replica: %w", wire.ErrNotFound)
	default:
		return readReturnedVersion(r, &stored, query.Get("position"), offset)
	}
}

func describeReturnedSettings(r *userdata.Request, value []byte) (response adminapi.ReturnedRecord, _ error) {
	var config userdata.BucketConfig
	err := r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		return userdata.DecodeConfig(userKey, storageapi.UserConfig{Value: value}, &config)
	})
	if err == nil {
		response.Kind = adminapi.ReturnedSettings
		response.Settings, err = json.Marshal(config.BucketConfig)
	}
	return response, err
}

// describeReturnedDeletion names the cluster's version at key, because a tombstone has no name.
func describeReturnedDeletion(r *userdata.Request, key []byte, position string) (response adminapi.ReturnedRecord, _ error) {
	var versionID string
	if id, isNoncurrent := storageapi.ParseNoncurrentKey(key); isNoncurrent && id.IsNull() {
		versionID = model.NullVersionID
	} else if isNoncurrent {
		versionID = objects.FormatID(envelope.ID(id))
	}
	var version userdata.Record
	err := objects.FindVersion(r, envelope.ObjectID(key), versionID, &version)
	if errors.Is(err, model.ErrNoSuchKey) || errors.Is(err, model.ErrNoSuchVersion) || errors.Is(err, model.ErrNoSuchBucket) {
		return response, nil
	}
	return adminapi.ReturnedRecord{Kind: adminapi.ReturnedDeletion, Version: describeHeldVersion(position, false, &version)}, err
}

func readReturnedVersion(r *userdata.Request, stored *storageapi.Record, position string, offset int64) (response adminapi.ReturnedRecord, _ error) {
	isRetained := !bytes.Equal(storageapi.GetOriginalKey(stored.Key), stored.Key)
	var version userdata.Record
	err := r.DecryptRecord(stored, &version)
	if err != nil || version.Expiry.HasNoValue || !version.IsVersion() {
		return response, err
	}
	if offset == 0 {
		// A copy that the cluster cannot read is no reason to omit this one.
		if isVisible, err := isStillVisible(r, &version); isVisible || err != nil && !errors.Is(err, wire.ErrLostInBackup) {
			return response, err
		}
	}
	response.Kind, response.Version = adminapi.ReturnedVersion, describeHeldVersion(position, false, &version)
	if version.DeleteMarker {
		response.Kind = adminapi.ReturnedDeleteMarker
		return response, nil
	} else if isRetained {
		response.Kind = adminapi.ReturnedHeldVersion
	}
	response.Content, err = readVersionContent(r, &version, offset)
	return response, err
}
