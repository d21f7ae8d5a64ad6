package envelope

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

const (
	// MaxInlineBytes is the size of the largest body that is stored in its record.
	MaxInlineBytes = 64 << 10

	formatVersion = 1
	saltBytes     = 16
	headerBytes   = 1 + saltBytes
)

// Each write of a record has its own key, so its two nonces are constants.
var (
	metaNonce  = make([]byte, keymem.NonceSize)
	valueNonce = append(make([]byte, keymem.NonceSize-1), 1)
)

// Summary is the part of a record that listings need. It is stored as the
// record's Meta.
type Summary struct {
	Name           string
	ETag, Checksum string
	Size           int64
	// ModifiedMillis is the Unix time of the write in milliseconds.
	ModifiedMillis int64
	VersionID      ID
	// Sequence increases with each version of an object. It is zero for an object
	// written while versioning was off.
	Sequence uint64
	// SupersededAt is the Unix time in seconds at which a version became noncurrent.
	SupersededAt int64
	// UploadID is the multipart upload that became this version, if any.
	UploadID     ID
	DeleteMarker bool
	// Expiration is written only below wire.ClusterVersion3, for a current version that a
	// lifecycle rule expires. Later the record's storageapi.Expiry alone has the times.
	Expiration *Expiration
}

// Expiration is the effect of a lifecycle rule on a current version.
type Expiration struct {
	// At is a Unix time in seconds.
	At     int64
	RuleID string
	// KeepsVersion means that the version becomes noncurrent, and is not deleted.
	KeepsVersion bool
}

// Contents is the rest of a record. It is stored as the record's Value.
type Contents struct {
	Headers, Tags []Field
	// Blobs hold the body, in order, unless it is Inline.
	Blobs  []Blob
	Inline []byte
}

// Field is a header or a tag.
type Field = sigv4.Field

// Record is an object version, a multipart upload or a part.
type Record struct {
	Summary
	Contents
}

// EncryptRecord encrypts record under a new key that is bound to the encoded
// recordKey. It appends the Meta and then the Value to buffer, and also returns
// the length of the Value.
func EncryptRecord(buffer []byte, userKey keymem.UserKey, recordKey []byte, record *Record) (ciphertext []byte, valueLength int) {
	// Growing the buffer later would leave a copy of the plaintext behind.
	buffer = slices.Grow(buffer, headerBytes+record.estimateEncodedBytes()+2*keymem.TagSize)
	buffer = append(buffer, make([]byte, headerBytes)...)
	header := buffer[len(buffer)-headerBytes:]
	header[0] = formatVersion
	rand.Read(header[1:])
	cipher := userKey.DeriveCipher(recordLabel, header, recordKey)
	defer cipher.Destroy()

	start := len(buffer)
	buffer = record.Summary.appendEncoding(buffer)
	buffer = cipher.Seal(buffer[:start], metaNonce, buffer[start:], nil)
	start = len(buffer)
	buffer = record.Contents.appendEncoding(buffer)
	buffer = cipher.Seal(buffer[:start], valueNonce, buffer[start:], nil)
	return buffer, len(buffer) - start
}

// DecryptSummary decrypts the Meta of a record into summary. It overwrites meta, also on failure,
// and summary.Name aliases meta. After an error, summary is zero.
func DecryptSummary(userKey keymem.UserKey, recordKey, meta []byte, summary *Summary) error {
	cipher, err := deriveRecordCipher(userKey, recordKey, meta)
	if err == nil {
		defer cipher.Destroy()
		err = summary.decrypt(cipher, recordKey, meta)
	}
	if err != nil {
		*summary = Summary{}
	}
	return err
}

// DecryptRecord decrypts a record in place: it overwrites meta and value, also on failure, and the Name,
// Headers, Tags and Inline of record alias them. After an error, record is zero.
func DecryptRecord(userKey keymem.UserKey, recordKey, meta, value []byte, record *Record) error {
	cipher, err := deriveRecordCipher(userKey, recordKey, meta)
	if err == nil {
		defer cipher.Destroy()
		err = record.Summary.decrypt(cipher, recordKey, meta)
	}
	if err == nil {
		err = record.Contents.decrypt(cipher, value)
	}
	if err != nil {
		*record = Record{}
	}
	return err
}

func (c *Contents) decrypt(cipher *keymem.Cipher, value []byte) error {
	plaintext, err := cipher.Open(value[:0], valueNonce, value, nil)
	if err != nil {
		return fmt.Errorf("open record value of %d bytes: %w", len(value), err)
	}
	return c.decode(plaintext)
}

// EncryptConfig encrypts a bucket configuration, as a record with an empty key.
func EncryptConfig(userKey keymem.UserKey, config []byte) []byte {
	ciphertext, valueLength := EncryptRecord(nil, userKey, nil, &Record{Contents: Contents{Inline: config}})
	metaLength := len(ciphertext) - valueLength
	return append(wire.AppendBytes(nil, ciphertext[:metaLength]), ciphertext[metaLength:]...)
}

// DecryptConfig decrypts the output of EncryptConfig in place.
func DecryptConfig(userKey keymem.UserKey, ciphertext []byte) ([]byte, error) {
	decoder := wire.NewDecoder(ciphertext)
	meta := decoder.Bytes()
	var record Record
	err := DecryptRecord(userKey, nil, meta, decoder.Next(decoder.Remaining()), &record)
	return record.Inline, err
}

func deriveRecordCipher(userKey keymem.UserKey, recordKey, meta []byte) (*keymem.Cipher, error) {
	label, meta, hasLabel := storageapi.SplitVersionLabel(recordKey, meta)
	if hasLabel {
		// A restore may have moved the version between its two keys.
		switch id, isNoncurrent := storageapi.ParseNoncurrentKey(recordKey); {
		case isNoncurrent && id != label.ID, !isNoncurrent && len(recordKey) != storageapi.ObjectIDBytes:
			return nil, fmt.Errorf("record key of %d bytes is not that of the version in its label: %w", len(recordKey), wire.ErrCorrupt)
		case !label.IsBoundToNoncurrentKey:
			recordKey = recordKey[:storageapi.ObjectIDBytes]
		case !isNoncurrent:
			recordKey = storageapi.NewNoncurrentKey(recordKey, label.ID)
		}
	}
	if len(meta) < headerBytes {
		return nil, fmt.Errorf("record meta has %d bytes, expected at least %d: %w", len(meta), headerBytes, wire.ErrCorrupt)
	}
	if meta[0] != formatVersion {
		return nil, fmt.Errorf("record has format version %d, expected %d: %w", meta[0], formatVersion, wire.ErrCorrupt)
	}
	return userKey.DeriveCipher(recordLabel, meta[:headerBytes], recordKey), nil
}

func (s *Summary) decrypt(cipher *keymem.Cipher, recordKey, meta []byte) error {
	label, meta, hasLabel := storageapi.SplitVersionLabel(recordKey, meta)
	ciphertext := meta[headerBytes:]
	plaintext, err := cipher.Open(ciphertext[:0], metaNonce, ciphertext, nil)
	if err != nil {
		return fmt.Errorf("open record meta of %d bytes: %w", len(meta), err)
	}
	// A caller may keep the ETag and the checksum after it has zeroed meta.
	if err := s.decode(plaintext, func(text []byte) string { return string(text) }); err != nil || !hasLabel {
		return err
	}
	isCurrent := len(recordKey) == storageapi.ObjectIDBytes
	if s.SupersededAt = cmp.Or(label.SupersededAt, s.SupersededAt); isCurrent {
		s.SupersededAt = 0
	}
	if s.VersionID != ID(label.ID) || !isCurrent && s.SupersededAt == 0 {
		return fmt.Errorf("the version label of a record contradicts its summary: %w", wire.ErrCorrupt)
	}
	return nil
}
