// Demo shows Shredstore's promise on a temporary local cluster: after an
// erasure, neither a stale key node nor a backup brings the user back.
//
// Usage: demo SHREDSTORE_BINARY
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/minio/minio-go/v7"
)

const (
	erasedUser = "halina"
	staleNode  = "key-5"
	photoName  = "photos/harbor.jpg"
	photoBytes = 2 << 20
)

var users = []string{erasedUser, "marek", "zofia"}

type object struct {
	userID, name string
	body         []byte
}

// demo holds what one step passes to the next.
type demo struct {
	*cluster
	objects  []object
	backupID string
}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "Usage: demo SHREDSTORE_BINARY")
		os.Exit(2)
	}
	if err := runDemo(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "demo:", err)
		os.Exit(1)
	}
}

func runDemo(executable string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	d := &demo{cluster: new(cluster)}
	defer d.remove()
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start 5 key nodes, 3 storage nodes and 2 gateways", func(ctx context.Context) error { return d.start(ctx, executable) }},
		{"Store notes and photos through the S3 API", d.storeObjects},
		{"Back up everything", d.createBackup},
		{"Audit: the files and seal stores yield every user", func(ctx context.Context) error { return d.runAudit(ctx, "recovered") }},
		{"Kill " + staleNode + ", then erase Halina", d.eraseUser},
		{"Verify her receipt offline", d.verifyReceipt},
		{"Audit again, with the backup and the stale node's disk and seal store", func(ctx context.Context) error { return d.runAudit(ctx, "erased") }},
		{"Bring " + staleNode + " back", func(ctx context.Context) error { return d.startNodes(ctx, d.processes[staleNode].NodeSpec) }},
		{"Delete Marek's photo, then restore the whole backup", d.restoreBackup},
		{"Read everything back", d.readObjects},
	} {
		fmt.Printf("\n== %d. %s\n", index+1, step.title)
		if err := step.run(ctx); err != nil {
			return err
		}
	}
	fmt.Println("\nHalina is unreadable from every copy. The other users are intact.")
	return nil
}

func (d *demo) storeObjects(ctx context.Context) error {
	for _, userID := range users {
		if err := d.s3.MakeBucket(ctx, userID, minio.MakeBucketOptions{}); err != nil {
			return err
		}
		photo := make([]byte, photoBytes)
		if _, err := rand.Read(photo); err != nil {
			return err
		}
		d.objects = append(d.objects,
			object{userID, "notes/today.txt", []byte("A private note of " + userID)}, object{userID, photoName, photo})
	}
	for _, o := range d.objects {
		if _, err := d.s3.PutObject(ctx, o.userID, o.name, bytes.NewReader(o.body), int64(len(o.body)), minio.PutObjectOptions{}); err != nil {
			return err
		}
		fmt.Printf("PUT s3://%s/%s: %d bytes\n", o.userID, o.name, len(o.body))
	}
	return nil
}

func (d *demo) createBackup(ctx context.Context) error {
	var backup struct{ ID string }
	if err := d.runJSONCommand(ctx, &backup, "backup", "create"); err != nil {
		return err
	}
	d.backupID = backup.ID
	fmt.Println("Backup", backup.ID, "is complete.")
	return nil
}

func (d *demo) runAudit(ctx context.Context, erasedUserVerdict string) error {
	var report struct {
		Users []struct {
			User, Verdict    string
			ObjectsDecrypted int `json:"objects_decrypted"`
		}
	}
	arguments := []string{"audit"}
	for _, userID := range users {
		arguments = append(arguments, "--user", userID)
	}
	if err := d.runJSONCommand(ctx, &report, append(arguments, clusterDirectory, sealDirectory)...); err != nil {
		return err
	}
	for _, result := range report.Users {
		fmt.Printf("%s: %s, %d objects decrypted\n", result.User, result.Verdict, result.ObjectsDecrypted)
		expected := "recovered"
		if result.User == erasedUser {
			expected = erasedUserVerdict
		}
		if result.Verdict != expected {
			return fmt.Errorf("verdict for %s is %q, expected %q", result.User, result.Verdict, expected)
		}
	}
	return nil
}

func (d *demo) eraseUser(ctx context.Context) error {
	d.processes[staleNode].Kill()
	return d.runCommand(ctx, os.Stdout, "erase", erasedUser, "--yes", "--wait")
}

func (d *demo) verifyReceipt(ctx context.Context) error {
	var receipt bytes.Buffer
	if err := d.runCommand(ctx, &receipt, "receipt", "get", erasedUser); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(d.directory, "receipt.json"), receipt.Bytes(), 0o600); err != nil {
		return err
	}
	return d.runCommand(ctx, os.Stdout, "receipt", "verify", "receipt.json", "--user", erasedUser)
}

func (d *demo) restoreBackup(ctx context.Context) error {
	if err := d.s3.RemoveObject(ctx, "marek", photoName, minio.RemoveObjectOptions{}); err != nil {
		return err
	}
	return d.runCommand(ctx, os.Stdout, "backup", "restore", d.backupID, "--all", "--yes")
}

func (d *demo) readObjects(ctx context.Context) error {
	for _, o := range d.objects {
		body, err := d.getObject(ctx, o.userID, o.name)
		switch response := minio.ToErrorResponse(err); {
		case o.userID == erasedUser && response.Code == "UserErased":
			fmt.Printf("GET s3://%s/%s: %d %s\n", o.userID, o.name, response.StatusCode, response.Code)
		case o.userID != erasedUser && err == nil && bytes.Equal(body, o.body):
			fmt.Printf("GET s3://%s/%s: %d bytes, identical\n", o.userID, o.name, len(body))
		default:
			return fmt.Errorf("GET s3://%s/%s unexpectedly returned %d bytes and error %q", o.userID, o.name, len(body), fmt.Sprint(err))
		}
	}
	return nil
}

func (d *demo) runJSONCommand(ctx context.Context, result any, arguments ...string) error {
	var output bytes.Buffer
	if err := d.runCommand(ctx, &output, slices.Concat(arguments, []string{"--json"})...); err != nil {
		return fmt.Errorf("%w; standard output: %s", err, output.Bytes())
	}
	return json.Unmarshal(output.Bytes(), result)
}
