package objects

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// A completion leaves the record of a token, so that its retry succeeds even after the version has been replaced,
// renamed or deleted. The record has the version's ETag, and as its body the version ID and the checksum.

// deriveCompletionKey uses a token with spaces, which no client can send.
func deriveCompletionKey(r *userdata.Request, object envelope.ObjectID, uploadID envelope.ID) (envelope.RecordKey, error) {
	return r.DeriveTokenKey(fmt.Sprintf("completion %x %x", object[:], uploadID[:]))
}

// planCompletionRecord adds to the transaction the record of the completion that writes version.
func planCompletionRecord(r *userdata.Request, version *userdata.Record) error {
	key, err := deriveCompletionKey(r, version.Key.Object, version.UploadID)
	if err != nil || r.GetClusterVersion() < wire.ClusterVersion5 {
		return err
	}
	return r.PutTokenRecord(key, version.ETag, append(version.VersionID[:], version.Checksum...), 0)
}

// readCompletionRecord returns what the response needs of the version that the upload has become, or else the zero record.
func readCompletionRecord(r *userdata.Request, object envelope.ObjectID, uploadID envelope.ID) (version userdata.Record, _ error) {
	var token userdata.Record
	key, err := deriveCompletionKey(r, object, uploadID)
	if err == nil {
		err = r.ReadRecord(key, &token)
	}
	if err == nil && token.Exists() {
		version.UploadID, version.ETag, version.ModifiedMillis = uploadID, token.ETag, token.ModifiedMillis
		version.Checksum = string(token.Inline[copy(version.VersionID[:], token.Inline):])
	}
	return version, err
}
