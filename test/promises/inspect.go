package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
)

const (
	evidenceErasedUsers = "erased users whose wrapped key audit found and could not open"
	evidenceFiles       = "files searched for user data"
)

// inspectFiles checks P2 and P5 on the files of stopped nodes. paths and tpmDevices must
// include every seal store.
func inspectFiles(ctx context.Context, history *record, executable string, paths, tpmDevices []string) (*report, error) {
	r := newReport()
	for _, root := range paths {
		if err := r.searchForUserData(root, listPatterns(history.Marker)); err != nil {
			return nil, err
		}
	}
	var auditArguments []string
	for _, device := range tpmDevices {
		auditArguments = append(auditArguments, "--tpm="+device)
	}
	err := r.auditUsers(ctx, history.groupByUser(), executable, append(auditArguments, paths...))
	r.requireEvidence(promiseUnreadable, evidenceErasedUsers)
	r.requireEvidence(promiseCiphertext, evidenceFiles)
	return r, err
}

// listPatterns returns the marker and the common body's ETag as raw bytes, in
// hexadecimal, and in Base64 at each alignment.
func listPatterns(marker string) (patterns [][]byte) {
	const alignedBytes = 12
	etag := md5.Sum(getCommonBody(marker))
	for _, value := range [][]byte{[]byte(marker), etag[:]} {
		patterns = append(patterns, value, hex.AppendEncode(nil, value))
		for offset := range 3 {
			patterns = append(patterns, base64.StdEncoding.AppendEncode(nil, value[offset:offset+alignedBytes]))
		}
	}
	return patterns
}

func (r *report) searchForUserData(root string, patterns [][]byte) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, pattern := range patterns {
			if bytes.Contains(content, pattern) || bytes.Contains([]byte(path), pattern) {
				r.addViolation(promiseCiphertext, "%s contains %q", path, pattern)
			}
		}
		r.addEvidence(promiseCiphertext, evidenceFiles)
		return err
	})
}

func (r *report) auditUsers(ctx context.Context, users map[string]*userHistory, executable string, arguments []string) error {
	command := exec.CommandContext(ctx, executable, "audit", "--json")
	for userID := range users {
		command.Args = append(command.Args, "--user="+userID)
	}
	command.Args, command.Stderr = append(command.Args, arguments...), os.Stderr
	output, err := command.Output()
	if err != nil && len(output) == 0 { // An inconclusive verdict has exit status 1 and a report.
		return fmt.Errorf("run %s audit: %w", executable, err)
	}
	var audit struct {
		UserKeysRecovered int `json:"user_keys_recovered"`
		Users             []struct {
			User, Verdict    string
			KeyRecovered     bool `json:"key_recovered"`
			ObjectsDecrypted int  `json:"objects_decrypted"`
		}
	}
	if err := json.Unmarshal(output, &audit); err != nil || len(audit.Users) != len(users) {
		return fmt.Errorf("audit printed %.200q, expected JSON with %d users", output, len(users))
	}
	r.checkRecoveredKeyCount(users, audit.UserKeysRecovered)
	for _, result := range audit.Users {
		switch user := users[result.User]; {
		case user.receiptSeenAt != never && (result.KeyRecovered || result.ObjectsDecrypted > 0 || result.Verdict == "recovered"):
			r.addViolation(promiseUnreadable, "audit after the receipt: %+v", result)
		case user.erasureSentAt == never && !result.KeyRecovered:
			r.addViolation(promiseDurability, "audit of a live user: %+v", result)
		case result.Verdict == "erased":
			r.addEvidence(promiseUnreadable, evidenceErasedUsers)
		default:
			r.addEvidence(promiseUnreadable, "other users with the audit verdict "+result.Verdict)
		}
	}
	return nil
}

// checkRecoveredKeyCount covers the purged users, who are too many to name.
func (r *report) checkRecoveredKeyCount(users map[string]*userHistory, recoveredCount int) {
	liveCount := 0
	for _, user := range users {
		if user.receiptSeenAt == never {
			liveCount += max(user.purgeSize, 1)
		}
	}
	if recoveredCount > liveCount {
		r.addViolation(promiseUnreadable, "audit recovered %d user keys, but only %d users have no receipt", recoveredCount, liveCount)
	}
	r.addEvidenceCount(promiseUnreadable, "user keys that audit recovered in all", recoveredCount)
}
