package bench

import (
	"fmt"
	"strconv"

	"github.com/harbornote/shredstore/internal/bench/model"
)

// indexBase is added to an object's index, so that names have equal lengths and
// sort in index order.
const (
	indexBase       = 1_000_000_000
	indexDigitCount = 10
)

// Keys contain no "/", which would cost file-based stores a directory per user.
var classInfixes = [...]string{model.Note: "-note-", model.Photo: "-photo-"}

// names maps the model's numbers to user IDs and object keys. Keys begin with the
// data set's name, which is the run ID unless runs share objects. In a shared data set, the keys
// of a run's own objects end with its ID.
type names struct {
	// bucket is empty if each user is a bucket.
	bucket                     string
	userPrefix, dataSet, runID string
	shardIndex, shardCount     uint64
	// sharedNoteCount is the number of each user's notes that all runs on the data set use.
	sharedNoteCount uint32
}

// sharedDataSet is written by a setup-only run and read under Config.ReusesObjects.
const sharedDataSet = "shared"

func (n *names) isShared(object model.Object) bool {
	return object.Class == model.Note && object.Index < n.sharedNoteCount
}

func (n *names) getKeySuffix(object model.Object) string {
	if n.dataSet == n.runID || n.isShared(object) {
		return ""
	}
	return n.runID
}

func (n *names) appendUserID(buffer []byte, user uint32) []byte {
	return strconv.AppendUint(append(append(buffer, n.userPrefix...), '-'), n.getUserNumber(user), 10)
}

// getUserNumber returns the number of the shard's user among the users of all shards.
func (n *names) getUserNumber(user uint32) uint64 { return uint64(user)*n.shardCount + n.shardIndex }

func (n *names) formatUserID(user uint32) string { return string(n.appendUserID(nil, user)) }

func (n *names) formatSignupID(number uint32) string {
	return fmt.Sprintf("%s-new-%s-%d", n.userPrefix, n.runID, number)
}

func (n *names) appendBucketPath(buffer []byte, user uint32) []byte {
	if n.bucket == "" {
		return n.appendUserID(append(buffer, '/'), user)
	}
	return append(append(buffer, '/'), n.bucket...)
}

func (n *names) appendKeyPrefix(buffer []byte, object model.Object) []byte {
	if n.bucket != "" {
		buffer = append(n.appendUserID(buffer, object.User), '-')
	}
	return append(append(buffer, n.dataSet...), classInfixes[object.Class]...)
}

func (n *names) appendKey(buffer []byte, object model.Object) []byte {
	buffer = strconv.AppendUint(n.appendKeyPrefix(buffer, object), indexBase+uint64(object.Index), 10)
	return append(buffer, n.getKeySuffix(object)...)
}

func (n *names) appendObjectPath(buffer []byte, object model.Object) []byte {
	return n.appendKey(append(n.appendBucketPath(buffer, object.User), '/'), object)
}

func (n *names) formatObjectPath(object model.Object) string {
	return string(n.appendObjectPath(nil, object))
}
