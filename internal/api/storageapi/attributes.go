package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// CommitTime in the ModifiedMillis of a Mutation stands for the time that the partition gives to its batch.
const CommitTime = 1

// WriteAttributes is what a partition stores about the write of a record, outside the encrypted payload. Whatever
// copies a record, such as a backup, a restore or a hold, preserves it. Any but the zero value needs
// wire.ClusterVersion5.
type WriteAttributes struct {
	// ModifiedMillis is the Unix time in milliseconds at which the partition committed the version. It is zero for
	// a record of an earlier release, which has a time only in its summary.
	ModifiedMillis int64
	// EarlierDates holds the dates from ModifiedMillis on that deleted versions of the key may have had. It is zero
	// unless the version was restored, or written after a backward step of the clocks.
	EarlierDates DateRange
	// ReplacedMillis, only in a Mutation, follows a future date that the object had in an encrypted summary. The
	// object's next version gets no earlier one.
	ReplacedMillis int64
	// ContentSize lets a partition count a user's usage. The length of the ciphertext shows about as much.
	ContentSize ContentSize
	// Stamps order the record among the copies in other logs. Reads do not return them.
	Stamps Stamps
}

// The flags in the first byte of encoded WriteAttributes.
const (
	attributesModifiedFlag byte = 1 << iota
	attributesStampsFlag
	attributesEarlierDatesFlag
	attributesReplacedFlag
	attributesSizeFlag
	// attributesFlagLimit exceeds every valid set of flags.
	attributesFlagLimit
)

// IsZero reports whether there is nothing to encode.
func (a *WriteAttributes) IsZero() bool { return *a == WriteAttributes{} }

// GetFlag returns flag, by which the enclosing format announces the output of Append, or 0 if there is no output.
func (a *WriteAttributes) GetFlag(flag byte) byte {
	if a.IsZero() {
		return 0
	}
	return flag
}

// Append encodes the attributes unless they are zero, so a record without them has the encoding of earlier releases.
func (a *WriteAttributes) Append(buffer []byte) []byte {
	if a.IsZero() {
		return buffer
	}
	flagsOffset := len(buffer)
	buffer = append(buffer, 0)
	if a.ModifiedMillis != 0 {
		buffer[flagsOffset] |= attributesModifiedFlag
		buffer = wire.AppendUvarint(buffer, uint64(a.ModifiedMillis))
	}
	if !a.Stamps.IsZero() {
		buffer[flagsOffset] |= attributesStampsFlag
		buffer = a.Stamps.Append(buffer)
	}
	if a.EarlierDates != (DateRange{}) {
		buffer[flagsOffset] |= attributesEarlierDatesFlag
		buffer = a.EarlierDates.Append(buffer)
	}
	if a.ReplacedMillis != 0 {
		buffer[flagsOffset] |= attributesReplacedFlag
		buffer = wire.AppendUvarint(buffer, uint64(a.ReplacedMillis))
	}
	if a.ContentSize != 0 {
		buffer[flagsOffset] |= attributesSizeFlag
		buffer = wire.AppendUvarint(buffer, uint64(a.ContentSize))
	}
	return buffer
}

// DecodeWriteAttributes reads the output of Append. isPresent says whether the enclosing format announced any.
func DecodeWriteAttributes(decoder *wire.Decoder, isPresent bool) (attributes WriteAttributes) {
	if !isPresent {
		return attributes
	}
	flags := decoder.Flags(attributesFlagLimit - 1)
	if flags&attributesModifiedFlag != 0 {
		attributes.ModifiedMillis = int64(decoder.Uvarint())
	}
	if flags&attributesStampsFlag != 0 {
		attributes.Stamps = DecodeStamps(decoder)
	}
	if flags&attributesEarlierDatesFlag != 0 {
		attributes.EarlierDates = DecodeDateRange(decoder)
	}
	if flags&attributesReplacedFlag != 0 {
		attributes.ReplacedMillis = int64(decoder.Uvarint())
	}
	if flags&attributesSizeFlag != 0 {
		attributes.ContentSize = ContentSize(decoder.Uvarint())
	}
	return attributes
}
