package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// ReturnedRecordRef names a record in a returned replica.
type ReturnedRecordRef = adminapi.ReturnedRecordRef

// ReturnedRecord is a version, a deletion or the bucket settings in a returned replica.
type ReturnedRecord = adminapi.ReturnedRecord

// ReturnedKind says what a ReturnedRecord describes.
type ReturnedKind = adminapi.ReturnedKind

// The kinds of returned records.
const (
	// ReturnedNothing means that the cluster agrees with the record, or that it has no content.
	ReturnedNothing      = adminapi.ReturnedNothing
	ReturnedVersion      = adminapi.ReturnedVersion
	ReturnedHeldVersion  = adminapi.ReturnedHeldVersion
	ReturnedDeleteMarker = adminapi.ReturnedDeleteMarker
	// ReturnedDeletion describes a version in the cluster, of which the replica has a tombstone.
	ReturnedDeletion = adminapi.ReturnedDeletion
	ReturnedSettings = adminapi.ReturnedSettings
)

const returnedRecordsPath = "partitions/returned/records"

// ListReturnedRecords yields the records that a replica has in the BackupResult.LeftSpans of
// a finished job with BackupRequest.FromReturned, and ends after an error.
func (c *Client) ListReturnedRecords(ctx context.Context, replicaID, jobID string) iter.Seq2[ReturnedRecordRef, error] {
	return func(yield func(ReturnedRecordRef, error) bool) {
		query := url.Values{"replica": {replicaID}, "job": {jobID}}
		for isFirst := true; isFirst || query.Get("after") != ""; isFirst = false {
			var page adminapi.ReturnedRecordsResponse
			if err := c.Call(ctx, Request{Method: http.MethodGet, Path: returnedRecordsPath, Query: query}, &page); err != nil {
				yield(ReturnedRecordRef{}, err)
				return
			}
			if query.Set("after", page.After); slices.ContainsFunc(page.Records, func(ref ReturnedRecordRef) bool { return !yield(ref, nil) }) {
				return
			}
		}
	}
}

// FindOwners maps each of storageIDs, which must be distinct, to its user. It omits erased users, and may page through all users.
func (c *Client) FindOwners(ctx context.Context, storageIDs []string) (map[string]string, error) {
	users := map[string]string{}
	for batch := range slices.Chunk(storageIDs, adminapi.MaxOwnerLookupCount) {
		for lookup, missingCount := (adminapi.OwnerLookup{StorageIDs: batch}), len(batch); missingCount > 0; {
			page, err := postJSON[adminapi.OwnerLookupResponse](ctx, c, "partitions/returned/owners", lookup)
			if err != nil {
				return nil, err
			}
			maps.Copy(users, page.Users)
			if lookup.Cursor, missingCount = page.Cursor, missingCount-len(page.Users); page.Cursor == "" {
				break
			}
		}
	}
	return users, nil
}

// ReadReturnedRecord describes the record of a user at position, and writes the content of a version to
// output. It needs the admin, the hold and the read permission.
func (c *Client) ReadReturnedRecord(ctx context.Context, replicaID, userID, position string, output io.Writer) (record ReturnedRecord, _ error) {
	for offset := int64(0); ; {
		var part ReturnedRecord
		query := url.Values{"replica": {replicaID}, "position": {position}, "offset": {strconv.FormatInt(offset, 10)}}
		if err := c.Call(ctx, Request{Method: http.MethodGet, Path: returnedRecordsPath + "/" + userID, Query: query, Wait: heldContentWait}, &part); err != nil {
			return record, err
		}
		content := part.Content
		part.Content = nil
		record, offset = part, offset+int64(len(content))
		if _, err := output.Write(content); err != nil {
			return record, err
		}
		if hasContent := record.Kind == ReturnedVersion || record.Kind == ReturnedHeldVersion; !hasContent || offset >= record.Version.SizeBytes {
			return record, nil
		} else if len(content) == 0 {
			return record, fmt.Errorf("the returned version at %s ends after %d of %d bytes: %w", position, offset, record.Version.SizeBytes, io.ErrUnexpectedEOF)
		}
	}
}
