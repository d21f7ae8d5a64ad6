package workload

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/test/faults/history"
)

const (
	maxThinkTime = 16 * time.Millisecond
	// hotUserPeriod is how long one user gets half of all requests.
	hotUserPeriod = 200 * time.Millisecond
)

// worker sends random requests to one gateway, one at a time.
type worker struct {
	*Workload
	client *Client
	random *rand.Rand
}

// runRequests sends writePercent percent writes. A worker that only reads keeps
// probing a deposed leader, on which a write would block.
func (w worker) runRequests(writePercent int) {
	for delay := time.Duration(0); w.sleep(delay); {
		var reply history.Reply
		if target := w.drawUser(); w.drawPercent() < writePercent {
			reply = target.writeObject(w.random.IntN(objectsPerPrefix), w.sendWrite)
		} else {
			reply = w.sendRead(target)
		}
		if delay = time.Duration(w.random.Int64N(int64(w.slowDown(maxThinkTime)))); !reply.IsAnswered() {
			delay += retryDelay
		}
	}
}

func (w worker) drawPercent() int { return w.random.IntN(100) }

func (w worker) drawUser() *user {
	users := w.users.listElements()
	switch percent := w.drawPercent(); {
	case percent < 50:
		return users[int(w.Recorder.GetTime()/w.slowDown(hotUserPeriod))%permanentUserCount]
	case percent < 70:
		return drawElement(w.random, users[:permanentUserCount])
	case percent < 95:
		return drawElement(w.random, users[len(users)-2*eraserCount:])
	}
	return drawElement(w.random, users)
}

func (w worker) sendRead(owner *user) history.Reply {
	prefixes := owner.listPrefixes()
	target := object{owner, prefixes[len(prefixes)-1], w.random.IntN(objectsPerPrefix)}
	if w.drawPercent() < 20 {
		target.prefix = drawElement(w.random, prefixes)
	}
	request := target.newRequest()
	if w.drawPercent() < 25 {
		request.VersionID = target.drawVersionID(w.random)
	}
	var reply history.Reply
	switch percent := w.drawPercent(); {
	case percent < 10 && owner.isVersioned:
		reply = w.client.listVersions(target.newListingRequest())
	case percent < 20:
		reply = w.client.List(target.newListingRequest())
	case percent < 30:
		reply = w.client.getTag(request)
	case percent < 40:
		reply = w.client.headObject(request)
	case percent < 50:
		reply = w.client.getSuffix(request, 1+w.random.IntN(1<<w.random.IntN(21)))
	case percent < 60:
		reply = w.client.getPresigned(request)
	case percent < 70:
		// The feed is read in addition to the object, so that it takes no share from the GETs.
		w.listFromFeed(w.client, target.newListingRequest())
		fallthrough
	default:
		reply = w.client.Get(request)
	}
	if reply.Status == history.OK && reply.ETag != "" && request.VersionID == "" {
		target.setRecentETag(reply.ETag)
	}
	return reply
}

func (w worker) sendWrite(target object) history.Reply {
	request, tag := target.newRequest(), strconv.Itoa(w.random.IntN(1e6))
	switch percent := w.drawPercent(); {
	case percent < 8:
		return w.client.deleteObject(request)
	case percent < 12:
		request.IfMatch = target.getRecentETag()
		return w.client.deleteObject(request)
	case percent < 20:
		request.VersionID = target.drawVersionID(w.random)
		return w.client.deleteObject(request)
	case percent < 23:
		request.VersionID = target.drawVersionID(w.random)
		fallthrough
	case percent < 30:
		request.Tag = tag
		return w.client.setTag(request)
	case percent < 37:
		source := object{target.user, target.prefix, (target.index + 1) % objectsPerPrefix}.newRequest()
		if head := w.client.headObject(source); head.Status == history.OK {
			request.Tag = tag
			return w.client.copyObject(request, source.Name, head.ETag)
		}
	case percent < 55:
		request.IfMatch = target.getRecentETag()
	case percent < 63:
		request.IfAbsent = true
	case percent < 70:
		request.Tag = tag
	}
	return w.sendPut(request)
}

func (w worker) sendPut(request history.Request) history.Reply {
	content := drawContent(w.random)
	switch percent := w.drawPercent(); {
	case percent < 6:
		if w.drawPercent() < 2 {
			content.Size += partBytes
		}
		return w.client.putMultipart(request, content, drawElement(w.random, w.Clients))
	case percent < 16:
		return w.client.putPresigned(request, content)
	}
	return w.client.Put(request, content)
}
