package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/test/faults/history"
)

const (
	objectsPerPrefix = 3
	writesPerPrefix  = 60
	// maxUnresolvedWrites bounds the writes of a prefix that are in flight or have
	// an unknown outcome. The checker's time is exponential in their number.
	maxUnresolvedWrites = 4
)

// syncList is an append-only list for concurrent use.
type syncList[Element any] struct {
	mutex    sync.Mutex
	elements []Element
}

func (l *syncList[Element]) addElement(element Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elements = append(l.elements, element)
}

func (l *syncList[Element]) listElements() []Element {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.elements)
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// user is a bucket whose creation was acknowledged. Writes go to its last prefix,
// so objects under the earlier ones must survive all later faults unchanged.
type user struct {
	id          string
	isVersioned bool
	isErasing   atomic.Bool

	mutex    sync.Mutex
	prefixes []*prefix
}

// prefix is the unit whose history is checked. The user's mutex guards it.
type prefix struct {
	name                        string
	writeCount, unresolvedCount int
	// etags and versionIDs hold, for each object, arguments for later requests.
	etags      [objectsPerPrefix]string
	versionIDs [objectsPerPrefix][]string
}

// object is one name under a prefix.
type object struct {
	user   *user
	prefix *prefix
	index  int
}

func (u *user) addPrefixLocked() {
	u.prefixes = append(u.prefixes, &prefix{name: fmt.Sprintf("album-%d/", len(u.prefixes))})
}

func (u *user) listPrefixes() []*prefix {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clip(u.prefixes)
}

// writeObject calls write with an object of the last prefix.
func (u *user) writeObject(index int, write func(object) history.Reply) history.Reply {
	u.mutex.Lock()
	if last := u.prefixes[len(u.prefixes)-1]; last.writeCount == writesPerPrefix || last.unresolvedCount == maxUnresolvedWrites {
		u.addPrefixLocked()
	}
	last := u.prefixes[len(u.prefixes)-1]
	last.writeCount++
	last.unresolvedCount++
	u.mutex.Unlock()

	reply := write(object{u, last, index})

	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !reply.IsIndeterminate() {
		last.unresolvedCount--
	}
	if reply.Status == history.OK && reply.VersionID != "" {
		last.versionIDs[index] = append(last.versionIDs[index], reply.VersionID)
	}
	return reply
}

func (o object) newRequest() history.Request {
	return history.Request{User: o.user.id, Name: fmt.Sprint(o.prefix.name, "item-", o.index), IsVersioned: o.user.isVersioned}
}

func (o object) newListingRequest() history.Request {
	return history.Request{User: o.user.id, Name: o.prefix.name}
}

func (o object) getRecentETag() string {
	o.user.mutex.Lock()
	defer o.user.mutex.Unlock()
	return o.prefix.etags[o.index]
}

func (o object) setRecentETag(etag string) {
	o.user.mutex.Lock()
	defer o.user.mutex.Unlock()
	o.prefix.etags[o.index] = etag
}

// drawVersionID returns one of the latest acknowledged version IDs, if any.
func (o object) drawVersionID(random *rand.Rand) string {
	const candidateCount = 4
	o.user.mutex.Lock()
	defer o.user.mutex.Unlock()
	ids := o.prefix.versionIDs[o.index]
	if len(ids) == 0 {
		return ""
	}
	return drawElement(random, ids[max(len(ids)-candidateCount, 0):])
}
