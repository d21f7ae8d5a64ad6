package bench

import (
	"bytes"
	"fmt"
	"math"

	"github.com/harbornote/shredstore/internal/bench/model"
)

// checkListing requires ascending keys of known objects with the right sizes. Up to
// the end of the page, no stored object may be missing and no deleted one listed.
func (r *run) checkListing(op *operation, document []byte) error {
	prefix := r.names.appendKeyPrefix(nil, op.object)
	objectCount := r.objects.CountObjects(op.object.User, op.object.Class)
	listed, listedIndexes := op.object, op.listedIndexes[:0]
	op.nextIndex = op.object.Index
	for key, rest := cutElement(document, "Key"); key != nil; key, rest = cutElement(rest, "Key") {
		name, hasPrefix := bytes.CutPrefix(key, prefix)
		digitCount := min(len(name), indexDigitCount)
		number := parseDecimal(name[:digitCount])
		listed.Index = uint32(number - indexBase)
		suffix, expectedSuffix := name[digitCount:], r.names.getKeySuffix(listed)
		isWellFormed := hasPrefix && number >= indexBase && number <= math.MaxUint32 && len(suffix) == len(expectedSuffix)
		if isWellFormed && string(suffix) != expectedSuffix {
			continue // Another run on the data set created it.
		}
		if !isWellFormed || listed.Index >= objectCount {
			return fmt.Errorf("listed key %.80q was never written", key)
		}
		if listed.Index < op.nextIndex {
			return fmt.Errorf("listed key %q is out of order", key)
		}
		var size []byte
		if size, rest = cutElement(rest, "Size"); parseDecimal(size) != int64(r.values.GetSize(listed)) {
			return fmt.Errorf("listed key %q has size %.20q, expected %d", key, size, r.values.GetSize(listed))
		}
		listedIndexes, op.nextIndex = append(listedIndexes, listed.Index), listed.Index+1
	}
	if isTruncated, _ := cutElement(document, "IsTruncated"); string(isTruncated) != "true" || len(listedIndexes) == 0 {
		op.nextIndex = math.MaxUint32
	}
	op.listedIndexes = listedIndexes
	op.presences = r.objects.AppendPresences(op.presences[:0], op.object, op.nextIndex, op.listingClock)
	for offset, presence := range op.presences {
		index := op.object.Index + uint32(offset)
		isListed := len(listedIndexes) > 0 && listedIndexes[0] == index
		switch {
		case isListed && presence == model.MustBeAbsent:
			return fmt.Errorf("listing has the deleted object at index %d", index)
		case isListed:
			listedIndexes = listedIndexes[1:]
		case presence == model.MustBePresent:
			return fmt.Errorf("listing omits the stored object at index %d", index)
		}
	}
	return nil
}

// cutElement returns the content of the first XML element called name and the
// input after it, or nil twice. Generated keys need no unescaping.
func cutElement(document []byte, name string) (content, rest []byte) {
	// '<' is too frequent to search for.
	for offset := 0; ; {
		distance := bytes.IndexByte(document[offset:], name[0])
		start := offset + distance
		end := start + len(name)
		if distance < 0 || end >= len(document) {
			return nil, nil
		}
		if offset = start + 1; start == 0 || document[start-1] != '<' || document[end] != '>' || string(document[start:end]) != name {
			continue
		}
		content = document[end+1:]
		if length := bytes.IndexByte(content, '<'); length >= 0 {
			return content[:length], content[length+1:]
		}
		return content, nil
	}
}

// parseDecimal returns the positive number that digits spell without a sign or a leading zero, or else -1.
func parseDecimal(digits []byte) (number int64) {
	const maxDigitCount = 18
	if len(digits) == 0 || len(digits) > maxDigitCount || digits[0] == '0' {
		return -1
	}
	for _, digit := range digits {
		if digit -= '0'; digit > 9 {
			return -1
		}
		number = 10*number + int64(digit)
	}
	return number
}
