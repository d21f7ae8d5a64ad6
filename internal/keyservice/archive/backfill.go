package archive

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// backfill is the segments of one mirror that hold commands which the repository lacks and the Buffer has dropped.
type backfill struct {
	mirror   Archive
	segments []sizedSegment
}

// readNextSegment returns the commands after sequence, from the buffer or else from a mirror. If neither
// has them, or a base does, start is beyond sequence. Only WriteSegments calls it.
func (w *Writer) readNextSegment(ctx context.Context, sequence uint64) (start, end state.HistoryPosition, body []byte, isFull bool) {
	start, end, body = w.source.Buffer.readSegment(w.findResumeSequence(sequence), maxSegmentBytes)
	if start.Sequence > sequence && w.source.ListMirrors != nil && w.IsContiguous() {
		// A base may have passed the segments, and the state keeps no earlier marks.
		if start, end, body := w.readFromMirrors(ctx, max(sequence, w.GetArchivedSequence())); len(body) > 0 {
			return start, end, body, true
		}
	}
	return start, end, body, len(body) >= maxSegmentBytes
}

// readFromMirrors returns an empty body if no mirror has the command after sequence, or if a base would be quicker.
func (w *Writer) readFromMirrors(ctx context.Context, sequence uint64) (start, end state.HistoryPosition, body []byte) {
	start, isKnown, err := w.source.State.GetMark(sequence)
	if err != nil || !isKnown {
		return start, end, nil
	}
	end, body = w.readBackfill(ctx, start)
	for mirrors := w.source.ListMirrors(); len(body) == 0 && len(mirrors) > 0; mirrors = mirrors[1:] {
		w.backfill = w.listBackfill(ctx, mirrors[0], sequence)
		end, body = w.readBackfill(ctx, start)
	}
	return start, end, body
}

// listBackfill returns the segments of mirror that follow sequence without a gap. It returns none if they
// do not reach the buffer, or if what the buffer lacks exceeds the limit that demands a base.
func (w *Writer) listBackfill(ctx context.Context, mirror Archive, sequence uint64) backfill {
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout)
	defer cancel()
	listed, _ := mirror.Repository.List(ctx, getClusterPrefix(mirror.Cluster)) // The caller tries the next mirror.
	found, bufferStart := backfill{mirror: mirror}, w.source.Buffer.getMark(0).Sequence
	var missingBytes int64
	for _, stored := range listed {
		segment, isValid := parseName(mirror.Cluster, stored.Name)
		if isValid && segment.kind == KindSegment && segment.incarnation == w.incarnation && segment.start.Sequence <= sequence && sequence < segment.end.Sequence {
			if sequence < bufferStart {
				missingBytes += stored.SizeBytes
			}
			// The later ones are listed too, because a full buffer drops them meanwhile.
			found.segments, sequence = append(found.segments, sizedSegment{file: segment, bodyBytes: int(stored.SizeBytes)}), segment.end.Sequence
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if sequence < bufferStart || missingBytes > w.getSegmentLimitBytes() {
		return backfill{}
	}
	return found
}

// readBackfill encodes about maxSegmentBytes of the commands after start. The leader signs them, so it takes only
// files that a current member has signed, and whose commands lead from start to a mark of its own history.
func (w *Writer) readBackfill(ctx context.Context, start state.HistoryPosition) (end state.HistoryPosition, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout)
	defer cancel()
	end = start
	w.backfill.segments = slices.DeleteFunc(w.backfill.segments, func(segment sizedSegment) bool { return segment.end.Sequence <= start.Sequence })
	var files []file
	for sizeBytes := 0; len(files) < len(w.backfill.segments) && sizeBytes < maxSegmentBytes; {
		next := w.backfill.segments[len(files)]
		files, sizeBytes = append(files, next.file), sizeBytes+next.bodyBytes
	}
	for fetched := range w.backfill.mirror.fetchFiles(ctx, files) {
		commands, err := DecodeSegment(fetched.body)
		isSigned := w.source.State.View().FindParticipant(fetched.signer) != nil
		skippedCount := end.Sequence - fetched.start.Sequence
		if fetched.err != nil || err != nil || !isSigned || skippedCount >= uint64(len(commands)) {
			break
		}
		reached, extended := end, body
		for _, command := range commands[skippedCount:] {
			reached, extended = reached.Advance(command), wire.AppendBytes(extended, command)
		}
		if expected, isKnown, err := w.source.State.GetMark(fetched.end.Sequence); err != nil || !isKnown || reached != expected {
			break
		}
		end, body = reached, extended
	}
	return end, body
}
