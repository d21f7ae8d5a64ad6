// Package audit attempts to recover users from files, as the adversary of
// docs/design/threat-model.md would. It ignores tombstones, fences and whether anything
// was committed, so it tests the cryptography alone. It modifies no file, and its
// report contains no key or plaintext.
package audit

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// Verdict is the outcome for one user.
type Verdict string

// The verdicts.
const (
	// VerdictRecovered means that the files yield the user's key.
	VerdictRecovered Verdict = "recovered"
	// VerdictErased means that the files hold the user's tombstone and wrapped key
	// and do not open it, although they yield the key of a live user of the same
	// cluster, and that no input that could open it is damaged or missing.
	VerdictErased Verdict = "erased"
	// VerdictInconclusive means that the files show neither.
	VerdictInconclusive Verdict = "inconclusive"
)

// Sources names what the adversary has.
type Sources struct {
	// Paths are files and directories. Symbolic links are followed.
	Paths []string
	// TPMPaths are TPM devices that hold seal stores.
	TPMPaths []string
	// ReportProgress, if set, receives descriptions of the work, as for fmt.Printf.
	ReportProgress func(format string, arguments ...any)
}

// UserReport is the result for one user.
type UserReport struct {
	User    string  `json:"user"`
	Verdict Verdict `json:"verdict"`
	// Reason explains VerdictInconclusive.
	Reason       string `json:"reason,omitempty"`
	KeyRecovered bool   `json:"key_recovered"`
	// ObjectsFound counts the distinct objects of which some ciphertext exists,
	// and ObjectsDecrypted those of which a version or upload was decrypted.
	ObjectsFound     int `json:"objects_found"`
	ObjectsDecrypted int `json:"objects_decrypted"`
	// ChunksDecrypted counts the distinct chunks of large objects.
	ChunksDecrypted int `json:"chunks_decrypted"`
}

// Report is the result of Run.
type Report struct {
	SealStoresFound   int          `json:"seal_stores_found"`
	EpochsFound       int          `json:"epochs_found"`
	RootsRecovered    int          `json:"roots_recovered"`
	UserKeysRecovered int          `json:"user_keys_recovered"`
	Users             []UserReport `json:"users"`
	// DamagedFiles are the logs, key tables, archives and backups that could be
	// read only in part.
	DamagedFiles []string `json:"damaged_files,omitempty"`
}

// Run recovers every key that sources yield and decrypts the data of userIDs.
func Run(ctx context.Context, sources Sources, userIDs []string) (Report, error) {
	recovery, err := RecoverKeys(ctx, sources)
	if err != nil {
		return Report{}, err
	}
	defer recovery.Destroy()
	report := Report{
		SealStoresFound: len(recovery.storeKeys), EpochsFound: len(recovery.findings.Epochs), RootsRecovered: len(recovery.Roots),
	}
	for _, cluster := range recovery.clusters {
		report.UserKeysRecovered += len(cluster.UserKeys)
	}
	visitor := decryptor{ctx: ctx, targets: map[wire.StorageID]target{}}
	tallies := make([]*tally, len(userIDs))
	for index, userID := range userIDs {
		evidence := recovery.FindUser(userID)
		report.Users = append(report.Users, recovery.decideVerdict(userID, evidence))
		tallies[index] = newTally()
		if evidence.erasure != nil && evidence.erasure.StorageID != (wire.StorageID{}) {
			visitor.targets[evidence.erasure.StorageID] = target{tally: tallies[index]}
		}
		for _, key := range evidence.Keys {
			userKey := keymem.UserKey{Key: key}
			visitor.targets[userKey.StorageID()] = target{tally: tallies[index], key: userKey}
		}
	}
	if err := visitor.visitInventory(recovery.inventory); err != nil {
		return Report{}, err
	}
	for index, counted := range tallies {
		user := &report.Users[index]
		user.ObjectsFound, user.ObjectsDecrypted = len(counted.foundObjects), len(counted.decryptedObjects)
		user.ChunksDecrypted = len(counted.decryptedChunks)
	}
	report.DamagedFiles = recovery.inventory.damagedFiles
	return report, nil
}
