package adminapi

import (
	"time"
)

// HeldVersion is a version of an object that was overwritten, deleted or expired while
// its user was under a legal hold, or a live version of a suspended or held user.
type HeldVersion struct {
	// ID names the held copy. It consists of hexadecimal digits and hyphens.
	ID           string            `json:"id"`
	Key          string            `json:"key"`
	VersionID    string            `json:"version_id,omitempty"`
	SizeBytes    int64             `json:"size_bytes"`
	ETag         string            `json:"etag"`
	LastModified time.Time         `json:"last_modified"`
	Headers      map[string]string `json:"headers,omitempty"`
	Tags         map[string]string `json:"tags,omitempty"`
	// IsLive marks a version that S3 clients see, or would see if the user were not suspended.
	IsLive bool `json:"live,omitempty"`
	// IsDamaged means that no replica has an intact copy. Only ID and IsLive are set then.
	IsDamaged bool `json:"damaged,omitempty"`
}

// HeldVersionsResponse is the response of GET held-versions/USER. A page may be empty.
type HeldVersionsResponse struct {
	Versions []HeldVersion `json:"versions"`
	// After is the after parameter of the next page, or empty on the last one.
	After string `json:"after,omitempty"`
}

// HeldContentResponse is the response of GET held-versions/USER/ID.
type HeldContentResponse struct {
	// Content holds some bytes from the offset parameter, and is empty only at the end.
	Content []byte `json:"content"`
}
