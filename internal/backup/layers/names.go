package layers

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// A file is named DIRECTORY/UU/UU/USER-JOB-ID.SUFFIX, where UUUU starts USER.
const (
	blobDirectory   = "blobs/"
	recordDirectory = "records/"

	recordsSuffix = ".records"
	catalogSuffix = ".catalog"
	indexSuffix   = ".json"

	// RoundSuffix ends the ID of a round, and distinguishes it from that of a job.
	RoundSuffix = "P"

	// A damaged blob file has up to maxReplacementCount replacements, whose names add replacementInfix and a number to its own.
	replacementInfix    = ".r"
	maxReplacementCount = 9

	// MaxPrefixDigits is the number of digits of a user that directory names hold.
	MaxPrefixDigits = 4
	bitsPerDigit    = 4
)

func formatFileName(directory string, user wire.StorageID, jobID, id string) string {
	digits := hex.EncodeToString(user[:])
	return directory + digits[:2] + "/" + digits[2:MaxPrefixDigits] + "/" + digits + "-" + jobID + "-" + id
}

// generateRecordFileName is random so that two attempts never share a file.
func generateRecordFileName(user wire.StorageID, jobID, suffix string) string {
	return formatFileName(recordDirectory, user, jobID, fmt.Sprintf("%016x%s", rand.Uint64(), suffix))
}

// IsBlobFile reports whether the file called name holds chunks.
func IsBlobFile(name string) bool { return strings.HasPrefix(name, blobDirectory) }

// listReplacementNames returns name, and then for a blob file the names of its replacements.
func listReplacementNames(name string) []string {
	names := []string{name}
	for number := 1; number <= maxReplacementCount && IsBlobFile(name); number++ {
		names = append(names, name+replacementInfix+strconv.Itoa(number))
	}
	return names
}

// getOriginalName returns the name of the file that the one called name replaces, or else name.
func getOriginalName(name string) string {
	if length := len(name) - len(replacementInfix) - 1; length > 0 && strings.HasPrefix(name[length:], replacementInfix) {
		return name[:length]
	}
	return name
}

// fileName is a parsed file name.
type fileName struct {
	user      wire.StorageID
	jobID, id string
}

// isOfRound reports whether a round of the continuous backup has written the file.
func (n fileName) isOfRound() bool { return strings.HasSuffix(n.jobID, RoundSuffix) }

func parseFileName(name string) (parsed fileName, isValid bool) {
	fields := strings.Split(path.Base(name), "-")
	user, err := hex.DecodeString(fields[0])
	if len(fields) != 3 || err != nil || len(user) != len(parsed.user) {
		return parsed, false
	}
	return fileName{user: wire.StorageID(user), jobID: fields[1], id: fields[2]}, true
}

// Prefix selects the users whose storage ID starts with DigitCount hexadecimal
// digits that have Value. DigitCount is 1 to MaxPrefixDigits.
type Prefix struct {
	Value      int `json:"value"`
	DigitCount int `json:"digit_count"`
}

// GetRange returns the users of p.
func (p Prefix) GetRange() wire.Range {
	getBound := func(value int) wire.StorageID {
		value <<= bitsPerDigit * (MaxPrefixDigits - p.DigitCount)
		return wire.StorageID{byte(value >> 8), byte(value)}
	}
	return wire.Range{Start: getBound(p.Value), End: getBound(p.Value + 1)}
}

// formatPath returns the common start of the paths of p's files within a directory.
func (p Prefix) formatPath() string {
	digits := fmt.Sprintf("%0*x", p.DigitCount, p.Value)
	if p.DigitCount >= 2 {
		digits = digits[:2] + "/" + digits[2:]
	}
	if p.DigitCount == MaxPrefixDigits {
		digits += "/"
	}
	return digits
}
