package envelope

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

func newUserKey(t testing.TB, fill byte) keymem.UserKey {
	key := keymem.UserKey{Key: keymem.ImportKey(bytes.Repeat([]byte{fill}, keymem.KeySize))}
	t.Cleanup(key.Destroy)
	return key
}

func newSampleRecord() Record {
	return Record{
		Summary{
			Name: "notes/marker", ETag: "0cc175b9c0f1b6a831c399e269772661", Checksum: "CRC32:marker", Size: 11,
			ModifiedMillis: 1_800_000_000_000, VersionID: ID{1, 2, 3}, Sequence: 7, SupersededAt: 9, UploadID: ID{5},
		},
		Contents{
			Headers: []Field{{Name: "content-type", Value: "image/jpeg"}, {Name: "x-amz-meta-marker", Value: ""}},
			Tags:    []Field{{Name: "marker", Value: "marker"}},
			Blobs:   []Blob{{ID: [16]byte{4}, Size: 1 << 33}},
			Inline:  []byte("marker body"),
		},
	}
}

func encryptFields(userKey keymem.UserKey, recordKey []byte, record Record) (meta, value []byte) {
	ciphertext, valueLength := EncryptRecord(nil, userKey, recordKey, &record)
	return ciphertext[:len(ciphertext)-valueLength], ciphertext[len(ciphertext)-valueLength:]
}

func TestRecordRoundTrip(t *testing.T) {
	userKey := newUserKey(t, 1)
	for _, etag := range []string{"", "0cc175b9c0f1b6a831c399e269772661", "0CC175B9C0F1B6A831C399E269772661", "0cc175b9c0f1b6a831c399e269772661-2"} {
		expected := newSampleRecord()
		expected.ETag = etag
		meta, value := encryptFields(userKey, []byte("key"), expected)
		if bytes.Contains(slices.Concat(meta, value), []byte("marker")) {
			t.Fatal("the encrypted record contains plaintext")
		}
		if summary, err := decryptSummary(userKey, []byte("key"), bytes.Clone(meta)); err != nil || summary != expected.Summary {
			t.Errorf("OpenSummary = %+v, %v; expected %+v", summary, err, expected.Summary)
		}
		if actual, err := decryptRecord(userKey, []byte("key"), meta, value); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("OpenRecord = %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestModifiedRecordIsRejected(t *testing.T) {
	userKey, recordKey := newUserKey(t, 1), []byte("key")
	meta, value := encryptFields(userKey, recordKey, newSampleRecord())
	_, otherValue := encryptFields(userKey, recordKey, newSampleRecord())
	expectCorrupt := func(name string, userKey keymem.UserKey, fields ...[]byte) {
		t.Helper()
		if _, err := decryptRecord(userKey, fields[0], bytes.Clone(fields[1]), bytes.Clone(fields[2])); !errors.Is(err, wire.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ErrCorrupt", name, err)
		}
	}
	expectCorrupt("other user", newUserKey(t, 2), recordKey, meta, value)
	expectCorrupt("value of another write", userKey, recordKey, meta, otherValue)
	for fieldIndex, field := range [][]byte{recordKey, meta, value} {
		for offset := range field {
			fields := [][]byte{recordKey, meta, value}
			fields[fieldIndex] = field[:offset]
			expectCorrupt("truncated", userKey, fields...)
			fields[fieldIndex] = bytes.Clone(field)
			fields[fieldIndex][offset] ^= 1
			expectCorrupt("flipped bit", userKey, fields...)
		}
	}
}

func TestLabeledVersionOpensOnlyAtItsTwoKeys(t *testing.T) {
	userKey, record := newUserKey(t, 1), newSampleRecord()
	currentKey, id, otherID := RecordKey{Object: ObjectID{1}}.Append(nil), storageapi.VersionID(record.VersionID), storageapi.VersionID{9}
	noncurrentKey := storageapi.NewNoncurrentKey(currentKey, id)
	const corrupt = -1
	for _, boundKey := range [][]byte{currentKey, noncurrentKey} {
		meta, value := encryptFields(userKey, boundKey, record)
		for name, c := range map[string]struct {
			key                  []byte
			labelID              storageapi.VersionID
			expectedSupersededAt int64
		}{
			"current":             {currentKey, id, 0},
			"noncurrent":          {noncurrentKey, id, 77},
			"other label":         {currentKey, otherID, corrupt},
			"other key":           {storageapi.NewNoncurrentKey(currentKey, otherID), id, corrupt},
			"other key and label": {storageapi.NewNoncurrentKey(currentKey, otherID), otherID, corrupt},
			"other object":        {RecordKey{Object: ObjectID{2}}.Append(nil), id, corrupt},
			"upload":              {RecordKey{Object: ObjectID{1}, Kind: KindUpload, ID: record.VersionID}.Append(nil), id, corrupt},
		} {
			label := storageapi.VersionLabel{ID: c.labelID, SupersededAt: 77, IsBoundToNoncurrentKey: len(boundKey) > len(currentKey)}
			opened, err := decryptRecord(userKey, c.key, append(label.Append(nil), meta...), bytes.Clone(value))
			if errors.Is(err, wire.ErrCorrupt) {
				opened.SupersededAt, err = corrupt, nil
			}
			if err != nil || opened.SupersededAt != c.expectedSupersededAt {
				t.Errorf("%s: SupersededAt = %d, %v; expected %d", name, opened.SupersededAt, err, c.expectedSupersededAt)
			}
		}
	}
}

func TestRecordKeyRoundTrip(t *testing.T) {
	object := DeriveObjectID(newUserKey(t, 1), "name")
	if object == DeriveObjectID(newUserKey(t, 2), "name") {
		t.Error("two users have the same object ID")
	}
	for _, key := range []RecordKey{{Object: object}, {object, KindNoncurrent, ID{}, 0}, {object, KindUpload, ID{1}, 0}, {object, KindPart, ID{1}, 10_000}} {
		encoded := key.Append(nil)
		if parsed, err := ParseRecordKey(encoded); err != nil || parsed != key {
			t.Errorf("ParseRecordKey = %v, %v; expected %v", parsed, err, key)
		}
		for _, malformed := range [][]byte{encoded[:len(encoded)-1], append(encoded, 0)} {
			if _, err := ParseRecordKey(malformed); !errors.Is(err, wire.ErrCorrupt) {
				t.Errorf("ParseRecordKey(%x): error = %v, expected ErrCorrupt", malformed, err)
			}
		}
	}
}

func TestConfigRoundTrip(t *testing.T) {
	ciphertext := EncryptConfig(newUserKey(t, 1), []byte("config"))
	if _, err := DecryptConfig(newUserKey(t, 2), bytes.Clone(ciphertext)); !errors.Is(err, wire.ErrCorrupt) {
		t.Errorf("other user: error = %v, expected ErrCorrupt", err)
	}
	if config, err := DecryptConfig(newUserKey(t, 1), ciphertext); err != nil || string(config) != "config" {
		t.Errorf("OpenConfig = %q, %v", config, err)
	}
}

func TestSegmentsAreBoundToBlobAndIndex(t *testing.T) {
	userKey, blobID := newUserKey(t, 1), [16]byte{1}
	for _, size := range []int64{1, SegmentBytes - 1, SegmentBytes, SegmentBytes + 1, ChunkBytes} {
		expected := make([]byte, size)
		rand.Read(expected)
		ciphertext := EncryptSegments(userKey, blobID, 16, append(make([]byte, 0, EncryptedChunkBytes), expected...))
		openCopy := func(userKey keymem.UserKey, blobID [16]byte, firstSegment int64, ciphertext []byte) error {
			_, err := DecryptSegments(nil, userKey, blobID, firstSegment, ciphertext)
			return err
		}
		for name, err := range map[string]error{
			"other index": openCopy(userKey, blobID, 17, ciphertext),
			"other blob":  openCopy(userKey, [16]byte{2}, 16, ciphertext),
			"other user":  openCopy(newUserKey(t, 2), blobID, 16, ciphertext),
			"truncated":   openCopy(userKey, blobID, 16, ciphertext[:len(ciphertext)-2]),
		} {
			if !errors.Is(err, wire.ErrCorrupt) {
				t.Errorf("size %d, %s: error = %v, expected ErrCorrupt", size, name, err)
			}
		}
		if actual, err := DecryptSegments(nil, userKey, blobID, 16, ciphertext); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("size %d: opened %d bytes with error %v, expected the original", size, len(actual), err)
		}
	}
}

// TestVersion1Vectors reads ciphertexts that every later release must still open.
func TestVersion1Vectors(t *testing.T) {
	decode := func(text string) []byte {
		decoded, err := hex.DecodeString(text)
		if err != nil {
			t.Fatal(err)
		}
		return decoded
	}
	userKey, expected := newUserKey(t, 1), newSampleRecord()
	recordKey := RecordKey{Object: DeriveObjectID(userKey, expected.Name)}.Append(nil)
	meta := decode("0161b5aef5d49f834d942b8de152ac58a7b39d984f361bcdc97b741b5034bddc4c0f2d00ee1031c41e579f64c8b2e8c6fe163ea7b36872906ffc957b" +
		"6bb86c3c67cc9cc8e9d1e5db05ca6cbbfa2e42721eab5512ae7e061577170aaa156e0c28e12c58bc7e3dd27ea3f87a667ced65d2c57d9959ad")
	value := decode("0ad80a9583c4b8bf94c2162f57085067c16ef3477638abe994612295bf0b319fbccaece7ef7d25e7e8a457ea8e6d12cf44463456d3bec1cb8f3c7d03" +
		"2d715084c751ef240ab6c66578e0e6fbc741a4cd150bf6b3c14f")
	if actual, err := decryptRecord(userKey, recordKey, meta, value); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("OpenRecord = %+v, %v; expected %+v", actual, err, expected)
	}
	segment := decode("21a56d533b6553372462d315f2a2f1a895d9ddff9e9b98")
	if segment, err := DecryptSegments(nil, userKey, [16]byte{4}, 3, segment); err != nil || string(segment) != "segment" {
		t.Errorf("OpenSegments gave %q, %v", segment, err)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	sample := newSampleRecord()
	f.Add(sample.Summary.appendEncoding(nil))
	f.Add(sample.Contents.appendEncoding(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if summary, err := decodeSummary(encoded); err == nil {
			if decoded, err := decodeSummary(summary.appendEncoding(nil)); err != nil || decoded != summary {
				t.Errorf("summary %+v became %+v, %v", summary, decoded, err)
			}
		}
		if contents, err := decodeContents(encoded); err == nil {
			if decoded, err := decodeContents(contents.appendEncoding(nil)); err != nil || !reflect.DeepEqual(decoded, contents) {
				t.Errorf("contents %+v became %+v, %v", contents, decoded, err)
			}
		}
	})
}

func BenchmarkEncryptNote(b *testing.B) {
	userKey := newUserKey(b, 1)
	record := Record{
		Summary{Name: "notes/00000001", ETag: "0cc175b9c0f1b6a831c399e269772661", Size: 1024, ModifiedMillis: 1_800_000_000_000},
		Contents{Headers: []Field{{Name: "content-type", Value: "application/octet-stream"}}, Inline: make([]byte, 1024)},
	}
	var ciphertext []byte
	b.ReportAllocs()
	for b.Loop() {
		object := DeriveObjectID(userKey, record.Name)
		ciphertext, _ = EncryptRecord(ciphertext[:0], userKey, object[:], &record)
	}
	b.ReportMetric(float64(len(ciphertext)-len(record.Inline)), "overhead-bytes")
}

func decryptSummary(userKey keymem.UserKey, recordKey, meta []byte) (summary Summary, err error) {
	err = DecryptSummary(userKey, recordKey, meta, &summary)
	return summary, err
}

func decryptRecord(userKey keymem.UserKey, recordKey, meta, value []byte) (record Record, err error) {
	err = DecryptRecord(userKey, recordKey, meta, value, &record)
	return record, err
}

func decodeSummary(encoded []byte) (summary Summary, err error) {
	err = summary.Decode(encoded)
	return summary, err
}

func decodeContents(encoded []byte) (contents Contents, err error) {
	err = contents.decode(encoded)
	return contents, err
}
