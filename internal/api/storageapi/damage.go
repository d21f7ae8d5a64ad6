package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// DamageReport is the outcome of verifying one page of a user's records.
type DamageReport struct {
	// Records are those of which no reachable replica has an intact payload, or no volume
	// some chunk, or for which IsMissingBlobs holds. They have only Key, Revision and, if that is intact, Meta.
	Records []Record
	// After is the Scan.After of the next page, or empty after the last one.
	After []byte
}

// Append encodes the report.
func (r *DamageReport) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendBytes(buffer, r.After), uint64(len(r.Records)))
	for index := range r.Records {
		buffer = AppendRecord(buffer, &r.Records[index])
	}
	return buffer
}

// DecodeDamageReport reads the output of Append.
func DecodeDamageReport(body []byte) (DamageReport, error) {
	decoder := wire.NewDecoder(body)
	report := DamageReport{After: decoder.Bytes()}
	for range decoder.Count(ObjectIDBytes) {
		report.Records = append(report.Records, DecodeRecord(decoder))
	}
	return report, decoder.Finish()
}

// IsMissingBlobs reports whether r, which was read with its Value, has a body that neither that nor a blob holds.
// The change feed of release 0.6.0 wrote such records. It cannot tell for a body that is shorter than the Value.
func (r *Record) IsMissingBlobs() bool {
	return len(r.Blobs) == 0 && len(r.Value) > 0 && r.Attributes.ContentSize > NewContentSize(int64(len(r.Value)))
}
