package objects

import (
	"crypto/rand"
	"encoding/hex"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

var errInvalidVersionID = model.ErrInvalidArgument.WithMessage("The version ID is not valid.")

// generateID returns a random ID that sorts by rank.
func generateID(rank uint64) envelope.ID {
	id := userdata.GetSortPrefix(rank)
	rand.Read(id[8:])
	return id
}

// getVersionOrder returns a value that sorts an object's versions newest first.
// It is the version ID itself, so a listing can resume after a deleted version.
func getVersionOrder(version *envelope.Summary) envelope.ID {
	if version.VersionID == (envelope.ID{}) {
		return userdata.GetSortPrefix(^version.Sequence)
	}
	return version.VersionID
}

// FormatID returns a version or upload ID as clients see it.
func FormatID(id envelope.ID) string { return hex.EncodeToString(id[:]) }

func parseID(text string) (id envelope.ID, isValid bool) {
	decoded, _ := hex.DecodeString(text) // The comparison below rejects every malformed text.
	copy(id[:], decoded)
	return id, FormatID(id) == text && id != envelope.ID{}
}

func formatVersionID(bucketFlags userdata.CachedBucketFlags, id envelope.ID) string {
	switch {
	case id != envelope.ID{}:
		return FormatID(id)
	case bucketFlags.IsVersioned():
		return model.NullVersionID
	}
	return ""
}

func parseVersionID(text string) (envelope.ID, error) {
	if text == model.NullVersionID {
		return envelope.ID{}, nil
	}
	id, isValid := parseID(text)
	if !isValid {
		return id, errInvalidVersionID
	}
	return id, nil
}
