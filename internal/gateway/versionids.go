package gateway

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

var errInvalidVersionID = model.ErrInvalidArgument.WithMessage("The version ID is not valid.")

// getSortPrefix returns the least ID that starts with rank.
func getSortPrefix(rank uint64) (id envelope.ID) {
	binary.BigEndian.PutUint64(id[:], rank)
	return id
}

// generateID returns a random ID that sorts by rank.
func generateID(rank uint64) envelope.ID {
	id := getSortPrefix(rank)
	rand.Read(id[8:])
	return id
}

// getVersionOrder returns a value that sorts an object's versions newest first.
// It is the version ID itself, so a listing can resume after a deleted version.
func getVersionOrder(version *envelope.Summary) envelope.ID {
	if version.VersionID == (envelope.ID{}) {
		return getSortPrefix(^version.Sequence)
	}
	return version.VersionID
}

func formatID(id envelope.ID) string { return hex.EncodeToString(id[:]) }

func parseID(text string) (id envelope.ID, isValid bool) {
	decoded, _ := hex.DecodeString(text) // The comparison below rejects every malformed text.
	copy(id[:], decoded)
	return id, formatID(id) == text && id != envelope.ID{}
}

func (r *userRequest) formatVersionID(id envelope.ID) string {
	switch {
	case id != envelope.ID{}:
		return formatID(id)
	case r.getBucketFlags().isVersioned():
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
