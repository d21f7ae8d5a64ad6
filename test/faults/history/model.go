package history

import (
	"maps"
	"slices"
)

// version is a delete marker if etag is empty. Its id is empty if the bucket is
// not versioned or the reply to its write was lost.
type version struct{ id, etag, tag string }

func (v version) matchesID(id string) bool { return v.id == "" || v.id == id }

// objects is the sequential specification of the objects under one prefix. It
// maps each name to its versions, newest first, and is immutable.
type objects map[string][]version

func (s objects) isEqual(other objects) bool { return maps.EqualFunc(s, other, slices.Equal) }

// applyOperation reports whether the operation's reply is possible in s, and
// returns the next state.
func (s objects) applyOperation(operation *Operation) (bool, objects) {
	if !operation.IsWrite() {
		return s.allowsRead(operation), s
	}
	if operation.Kind == Batch {
		return s.applyBatch(operation)
	}
	status := s.decideWrite(&operation.Request)
	isPossible := status == operation.Reply.Status || operation.Reply.IsIndeterminate()
	if status != OK || !isPossible {
		return isPossible, s
	}
	next := maps.Clone(s)
	if next[operation.Name] = s.computeVersions(operation); len(next[operation.Name]) == 0 {
		delete(next, operation.Name)
	}
	return true, next
}

// findVersion returns the version that request names and its index, or -1.
func (s objects) findVersion(request *Request) (version, int) {
	for index, candidate := range s[request.Name] {
		if request.VersionID == "" || request.VersionID == candidate.id {
			return candidate, index
		}
	}
	return version{}, -1
}

func (s objects) decideWrite(request *Request) Status {
	switch target, _ := s.findVersion(request); {
	case target.etag == "" && (request.IfMatch != "" || request.Kind == SetTag):
		return NotFound
	case request.IfAbsent && target.etag != "", request.IfMatch != "" && request.IfMatch != target.etag:
		return PreconditionFailed
	}
	return OK
}

// computeVersions returns an object's versions after a successful write.
func (s objects) computeVersions(write *Operation) []version {
	versions := slices.Clone(s[write.Name])
	switch _, index := s.findVersion(&write.Request); {
	case write.Kind == SetTag:
		versions[index].tag = write.Tag
		return versions
	case write.VersionID != "":
		return slices.DeleteFunc(versions, func(candidate version) bool { return candidate.id == write.VersionID })
	case write.IsVersioned:
		return slices.Insert(versions, 0, version{id: write.Reply.VersionID, etag: write.ETag, tag: write.Tag})
	case write.Kind == Put:
		return []version{{etag: write.ETag, tag: write.Tag}}
	}
	return nil
}

func (s objects) allowsRead(read *Operation) bool {
	reply := &read.Reply
	switch target, _ := s.findVersion(&read.Request); {
	case read.Kind == List:
		return reply.Status == OK && slices.Equal(s.listObjects(), reply.Entries)
	case read.Kind == ListVersions:
		return reply.Status == OK && slices.EqualFunc(s.listVersions(), reply.Entries, matchesEntry)
	case target.etag == "":
		return reply.Status == NotFound
	case read.Kind == GetTag:
		return reply.Status == OK && reply.Tag == target.tag
	default:
		return reply.Status == OK && reply.ETag == target.etag && target.matchesID(reply.VersionID)
	}
}

func matchesEntry(expected, actual Entry) bool {
	if expected.VersionID == "" {
		actual.VersionID = ""
	}
	return expected == actual
}

func (s objects) listObjects() (entries []Entry) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if etag := s[name][0].etag; etag != "" {
			entries = append(entries, Entry{Name: name, ETag: etag})
		}
	}
	return entries
}

func (s objects) listVersions() []Entry {
	var versions, markers []Entry
	for _, name := range slices.Sorted(maps.Keys(s)) {
		for index, listed := range s[name] {
			entry := Entry{Name: name, ETag: listed.etag, VersionID: listed.id, IsLatest: index == 0}
			if listed.etag == "" {
				markers = append(markers, entry)
			} else {
				versions = append(versions, entry)
			}
		}
	}
	return append(versions, markers...)
}
