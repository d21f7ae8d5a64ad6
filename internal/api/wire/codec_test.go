package wire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestDecoderRoundTripAndTruncation(t *testing.T) {
	encoded := AppendString(AppendBytes(AppendBool(AppendUint64(AppendUint32(AppendUvarint(nil, 300), 7), 1<<40), true), []byte{1, 2}), "text")
	decode := func(input []byte) (bool, error) {
		d := NewDecoder(input)
		matches := d.Uvarint() == 300 && d.Uint32() == 7 && d.Uint64() == 1<<40 && d.Bool() &&
			bytes.Equal(d.Bytes(), []byte{1, 2}) && d.Text() == "text"
		return matches, d.Finish()
	}
	if matches, err := decode(encoded); !matches || err != nil {
		t.Fatalf("round trip: matches = %v, error = %v", matches, err)
	}
	for length := range encoded {
		if _, err := decode(encoded[:length]); !errors.Is(err, ErrInvalid) {
			t.Errorf("%d of %d bytes: error = %v, expected ErrInvalid", length, len(encoded), err)
		}
	}
	if _, err := decode(append(encoded, 0)); !errors.Is(err, ErrInvalid) {
		t.Errorf("trailing byte: error = %v, expected ErrInvalid", err)
	}
}

func TestCountIsBoundedByInput(t *testing.T) {
	d := NewDecoder(append(AppendUvarint(nil, 3), make([]byte, 47)...))
	if count := d.Count(16); count != 0 || d.Err() == nil {
		t.Errorf("Count = %d, error = %v, expected a failure", count, d.Err())
	}
}

func TestErrorClassesSurviveEncoding(t *testing.T) {
	roundTrip := func(err error) error { return NewDecoder(AppendError(nil, err)).RemoteError() }
	for sentIndex, sent := range errorClasses[1:] {
		decoded := roundTrip(fmt.Errorf("detail: %w", sent))
		for index, class := range errorClasses[1:] {
			if errors.Is(decoded, class) != (index == sentIndex) {
				t.Errorf("errors.Is(%q, %q) = %v", decoded, class, index != sentIndex)
			}
		}
	}
	if hint := GetLeaderHint(roundTrip(&NotLeaderError{Leader: 42})); hint != 42 {
		t.Errorf("leader hint = %d, expected 42", hint)
	}
	if err := roundTrip(context.Canceled); !errors.Is(err, ErrUnavailable) {
		t.Errorf("context error decoded as %v, expected ErrUnavailable", err)
	}
}

func TestStorageIDsCoverEveryPartition(t *testing.T) {
	lowest, highest := StorageID{}, StorageID(bytes.Repeat([]byte{0xff}, 16))
	if lowest.Partition(10) != 0 || (StorageID{0x80}).Partition(10) != 5 || highest.Partition(10) != 9 {
		t.Error("storage IDs do not map onto 10 equal ranges")
	}
}

func TestOutOfOrderErrorSurvivesEncodingWithAnyText(t *testing.T) {
	for class, expected := range map[error]int64{ErrOutOfOrder: 0, &OutOfOrderError{MinSigningTime: 1700}: 1700} {
		decoded := NewDecoder(AppendError(nil, &remoteError{message: "reworded", class: class})).RemoteError()
		if !errors.Is(decoded, ErrOutOfOrder) || !errors.Is(decoded, ErrStale) || GetMinSigningTime(decoded) != expected {
			t.Errorf("decoded = %#v, expected ErrOutOfOrder with minimum signing time %d", decoded, expected)
		}
	}
	if decoded := NewDecoder(AppendError(nil, ErrStale)).RemoteError(); errors.Is(decoded, ErrOutOfOrder) {
		t.Error("ErrStale decodes as ErrOutOfOrder")
	}
}
