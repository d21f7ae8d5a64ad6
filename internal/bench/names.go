package bench

import (
	"fmt"
	"strconv"

	"github.com/harbornote/shredstore/internal/bench/model"
)

// indexBase is added to an object's index, so that names have equal lengths and
// sort in index order.
const indexBase = 1_000_000_000

// Keys contain no "/", which would cost file-based stores a directory per user.
var classInfixes = [...]string{model.Note: "-note-", model.Photo: "-photo-"}

// names maps the model's numbers to user IDs and object keys. Keys contain the
// run ID, so runs that share users never share objects.
type names struct {
	// bucket is empty if each user is a bucket.
	bucket                 string
	userPrefix, runID      string
	shardIndex, shardCount uint64
}

func (n *names) appendUserID(buffer []byte, user uint32) []byte {
	return strconv.AppendUint(append(append(buffer, n.userPrefix...), '-'), uint64(user)*n.shardCount+n.shardIndex, 10)
}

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
	return append(append(buffer, n.runID...), classInfixes[object.Class]...)
}

func (n *names) appendKey(buffer []byte, object model.Object) []byte {
	return strconv.AppendUint(n.appendKeyPrefix(buffer, object), indexBase+uint64(object.Index), 10)
}

func (n *names) formatObjectPath(object model.Object) string {
	var buffer [128]byte
	return string(n.appendKey(append(n.appendBucketPath(buffer[:0], object.User), '/'), object))
}
