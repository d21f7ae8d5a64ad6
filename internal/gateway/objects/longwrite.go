package objects

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// reserveVersionID chooses the version ID of a large copy or completion, whose response headers may precede its commit.
// It returns zero for any other write, and unless versioning is enabled. The ID is newer than that of the current
// version of object, even if a gateway whose clock was ahead wrote that version.
func reserveVersionID(r *userdata.Request, object envelope.ObjectID, write *longwrite.Supervisor) (id envelope.ID, err error) {
	if !write.IsLarge() {
		return id, nil
	}
	config, err := r.LoadConfig()
	if err != nil {
		return id, err
	}
	if config.Versioning == model.VersioningEnabled {
		var current userdata.Record
		if err := lifecycle.LoadRecord(r, envelope.RecordKey{Object: object}, &current); err != nil {
			return id, err
		}
		id = generateID(^max(current.Sequence+1, uint64(r.GetWriteTime().UnixMicro())))
	}
	return id, confirmLongWrite(write, id)
}

// chooseVersionID prefers the reserved ID, unless that would sort after the version with previousSequence.
func chooseVersionID(version *userdata.Record, previousSequence uint64) {
	if sequence := ^binary.BigEndian.Uint64(version.ReservedID[:]); version.ReservedID != (envelope.ID{}) && sequence > previousSequence {
		version.VersionID, version.Sequence = version.ReservedID, sequence
		return
	}
	version.VersionID = generateID(^version.Sequence)
}

// planSupervisedVersion is planNewVersion, followed by the confirmation that a copy or completion needs. write is nil
// for any other request.
func planSupervisedVersion(r *userdata.Request, version *userdata.Record, condition *model.Condition, write *longwrite.Supervisor) error {
	if err := planNewVersion(r, version, condition); err != nil {
		return err
	}
	return confirmLongWrite(write, version.VersionID)
}

// confirmLongWrite fails if the access key is revoked, or the client has left or has been told another versionID. write may be nil.
func confirmLongWrite(write *longwrite.Supervisor, versionID envelope.ID) error {
	switch {
	case write == nil:
		return nil
	case versionID == envelope.ID{}:
		return write.Confirm("")
	}
	return write.Confirm(FormatID(versionID))
}
