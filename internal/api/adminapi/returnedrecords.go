package adminapi

import "encoding/json"

// MaxOwnerLookupCount bounds OwnerLookup.StorageIDs.
const MaxOwnerLookupCount = 10_000

// ReturnedRecordRef names a record in a returned replica.
type ReturnedRecordRef struct {
	Position  string `json:"position"`
	StorageID string `json:"storage_id"`
}

// ReturnedRecordsResponse is the response of GET partitions/returned/records. A page may be empty.
type ReturnedRecordsResponse struct {
	Records []ReturnedRecordRef `json:"records"`
	// After is the after parameter of the next page, or empty on the last one.
	After string `json:"after,omitempty"`
}

// OwnerLookup is the body of POST partitions/returned/owners, which searches one page of all users.
type OwnerLookup struct {
	StorageIDs []string `json:"storage_ids"`
	Cursor     string   `json:"cursor,omitempty"`
}

// OwnerLookupResponse maps those of the storage IDs that the page has to their users. An erased user is in no page.
type OwnerLookupResponse struct {
	Users map[string]string `json:"users"`
	// Cursor is that of the next page, or empty on the last one.
	Cursor string `json:"cursor,omitempty"`
}

// ReturnedKind says what a ReturnedRecord describes.
type ReturnedKind string

// The kinds of returned records.
const (
	// ReturnedNothing means that the cluster agrees with the record, or that it has no content.
	ReturnedNothing ReturnedKind = ""
	// ReturnedVersion is a version that the cluster lacks, and ReturnedHeldVersion such a version that a hold had kept.
	ReturnedVersion      ReturnedKind = "version"
	ReturnedHeldVersion  ReturnedKind = "held_version"
	ReturnedDeleteMarker ReturnedKind = "delete_marker"
	// ReturnedDeletion describes a version in the cluster, of which the replica has a tombstone.
	ReturnedDeletion ReturnedKind = "deletion"
	ReturnedSettings ReturnedKind = "settings"
)

// ReturnedRecord is the response of GET partitions/returned/records/USER.
type ReturnedRecord struct {
	Kind ReturnedKind `json:"kind,omitempty"`
	// Version is set for every kind but ReturnedSettings. Its ID is the record's position.
	Version HeldVersion `json:"version,omitzero"`
	// Settings holds the versioning, lifecycle rules, CORS rules and tags of the bucket.
	Settings json.RawMessage `json:"settings,omitempty"`
	// Content holds some bytes of a version from the offset parameter, and is empty only at the end.
	Content []byte `json:"content,omitempty"`
}
