package envelope

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// The flags of an encoded Summary.
const (
	flagDeleteMarker = 1 << iota
	// flagMultipart precedes UploadID.
	flagMultipart
	// flagVersioned precedes VersionID, Sequence and SupersededAt.
	flagVersioned
	// flagBinaryETag means that the ETag is an MD5 digest, stored as 16 bytes.
	flagBinaryETag
	// flagExpiration precedes Expiration. It needs wire.ClusterVersion2.
	flagExpiration
)

// commonStrings are encoded as their index, which saves about 40 bytes per
// object and replica. The table is part of the format and cannot change.
var commonStrings = []string{
	"content-type", "application/octet-stream", "binary/octet-stream", "application/json",
	"text/plain", "text/plain; charset=utf-8", "text/markdown", "image/jpeg", "image/png",
	"cache-control", "content-disposition", "content-encoding", "content-language", "expires",
}

func (s *Summary) getOptionFlags() (flags byte) {
	if s.DeleteMarker {
		flags |= flagDeleteMarker
	}
	if s.UploadID != (ID{}) {
		flags |= flagMultipart
	}
	if s.VersionID != (ID{}) || s.Sequence != 0 || s.SupersededAt != 0 {
		flags |= flagVersioned
	}
	if s.Expiration != nil {
		flags |= flagExpiration
	}
	return flags
}

// estimateEncodedBytes is an upper bound for the encodings of Summary and Contents.
func (r *Record) estimateEncodedBytes() int {
	const fixedBytes, bytesPerElement = 160, 32
	total := fixedBytes + len(r.Name) + len(r.ETag) + len(r.Checksum) + len(r.Inline) + bytesPerElement*len(r.Blobs)
	if r.Expiration != nil {
		total += bytesPerElement + len(r.Expiration.RuleID)
	}
	for _, fields := range [...][]Field{r.Headers, r.Tags} {
		for _, field := range fields {
			total += bytesPerElement + len(field.Name) + len(field.Value)
		}
	}
	return total
}

// GetMaxEncodedBytes bounds the length of the summary's encodings.
func (s *Summary) GetMaxEncodedBytes() int {
	const fixedBytes, bytesPerOption = 1 + 3*2 + 2*binary.MaxVarintLen64, 80
	total := fixedBytes + len(s.Name) + len(s.ETag) + len(s.Checksum)
	if s.getOptionFlags()&^flagDeleteMarker != 0 {
		total += bytesPerOption
	}
	if s.Expiration != nil {
		total += len(s.Expiration.RuleID)
	}
	return total
}

// AppendUncompressed appends an encoding that Decode reads without allocating an ETag.
func (s *Summary) AppendUncompressed(buffer []byte) []byte {
	return s.appendWithFlags(buffer, s.getOptionFlags())
}

func (s *Summary) appendEncoding(buffer []byte) []byte {
	flags := s.getOptionFlags()
	if len(s.ETag) == hex.EncodedLen(md5.Size) && strings.TrimLeft(s.ETag, "0123456789abcdef") == "" {
		flags |= flagBinaryETag
	}
	return s.appendWithFlags(buffer, flags)
}

func (s *Summary) appendWithFlags(buffer []byte, flags byte) []byte {
	buffer = wire.AppendString(append(buffer, flags), s.Name)
	if flags&flagBinaryETag != 0 {
		buffer, _ = hex.AppendDecode(buffer, []byte(s.ETag)) // appendEncoding has validated the digits.
	} else {
		buffer = wire.AppendString(buffer, s.ETag)
	}
	buffer = wire.AppendString(buffer, s.Checksum)
	buffer = wire.AppendUvarint(buffer, uint64(s.Size))
	buffer = wire.AppendUvarint(buffer, uint64(s.ModifiedMillis))
	if flags&flagVersioned != 0 {
		buffer = wire.AppendUvarint(append(buffer, s.VersionID[:]...), s.Sequence)
		buffer = wire.AppendUvarint(buffer, uint64(s.SupersededAt))
	}
	if flags&flagMultipart != 0 {
		buffer = append(buffer, s.UploadID[:]...)
	}
	if flags&flagExpiration != 0 {
		buffer = wire.AppendString(wire.AppendUvarint(buffer, uint64(s.Expiration.At)), s.Expiration.RuleID)
		buffer = wire.AppendBool(buffer, s.Expiration.KeepsVersion)
	}
	return buffer
}

// Decode reads the output of AppendUncompressed. The strings alias encoded.
func (s *Summary) Decode(encoded []byte) error { return s.decode(encoded, wipe.AliasString) }

func (s *Summary) decode(encoded []byte, convertDigest func([]byte) string) error {
	decoder := wire.NewDecoder(encoded)
	flags := decoder.Byte()
	*s = Summary{Name: wipe.AliasString(decoder.Bytes()), DeleteMarker: flags&flagDeleteMarker != 0}
	if flags&flagBinaryETag != 0 {
		var digits [2 * md5.Size]byte
		s.ETag = string(hex.AppendEncode(digits[:0], decoder.Next(md5.Size)))
	} else {
		s.ETag = convertDigest(decoder.Bytes())
	}
	s.Checksum = convertDigest(decoder.Bytes())
	s.Size = int64(decoder.Uvarint())
	s.ModifiedMillis = int64(decoder.Uvarint())
	if flags&flagVersioned != 0 {
		decoder.Fill(s.VersionID[:])
		s.Sequence = decoder.Uvarint()
		s.SupersededAt = int64(decoder.Uvarint())
	}
	if flags&flagMultipart != 0 {
		decoder.Fill(s.UploadID[:])
	}
	if flags&flagExpiration != 0 {
		s.Expiration = &Expiration{At: int64(decoder.Uvarint()), RuleID: decoder.Text(), KeepsVersion: decoder.Bool()}
	}
	if decoder.Finish() != nil {
		return fmt.Errorf("record summary of %d bytes is malformed: %w", len(encoded), wire.ErrCorrupt)
	}
	return nil
}

func (c *Contents) appendEncoding(buffer []byte) []byte {
	buffer = appendFields(appendFields(buffer, c.Headers), c.Tags)
	buffer = wire.AppendUvarint(buffer, uint64(len(c.Blobs)))
	for _, blob := range c.Blobs {
		buffer = wire.AppendUvarint(append(buffer, blob.ID[:]...), uint64(blob.Size))
	}
	return append(buffer, c.Inline...)
}

func (c *Contents) decode(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	c.Headers, c.Tags, c.Blobs = decodeFields(decoder), decodeFields(decoder), nil
	for range decoder.Count(len(Blob{}.ID) + 1) {
		var blob Blob
		decoder.Fill(blob.ID[:])
		blob.Size = int64(decoder.Uvarint())
		c.Blobs = append(c.Blobs, blob)
	}
	if decoder.Err() != nil {
		return fmt.Errorf("record contents of %d bytes are malformed: %w", len(encoded), wire.ErrCorrupt)
	}
	c.Inline = decoder.Next(decoder.Remaining())
	return nil
}

func appendFields(buffer []byte, fields []Field) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(fields)))
	for _, field := range fields {
		buffer = appendFieldText(appendFieldText(buffer, field.Name), field.Value)
	}
	return buffer
}

func decodeFields(decoder *wire.Decoder) []Field {
	count := decoder.Count(2)
	fields := slices.Grow([]Field(nil), count)
	for range count {
		fields = append(fields, Field{Name: decodeFieldText(decoder), Value: decodeFieldText(decoder)})
	}
	return fields
}

func appendFieldText(buffer []byte, text string) []byte {
	if index := slices.Index(commonStrings, text); index >= 0 {
		return wire.AppendUvarint(buffer, uint64(index))
	}
	return append(wire.AppendUvarint(buffer, uint64(len(commonStrings)+len(text))), text...)
}

func decodeFieldText(decoder *wire.Decoder) string {
	code := decoder.Uvarint()
	if code < uint64(len(commonStrings)) {
		return commonStrings[code]
	}
	return wipe.AliasString(decoder.Next(int(code) - len(commonStrings)))
}
