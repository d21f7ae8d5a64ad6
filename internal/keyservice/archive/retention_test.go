package archive

import (
	"testing"

	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestBufferOfALargeStateOutlastsAStalledMirror(t *testing.T) {
	const userCount, bytesPerSecond = 40_000_000, 9 << 20
	writer := &Writer{source: Source{Buffer: NewMirrorBuffer(), IsMirror: true}}
	buffer, data := writer.source.Buffer, make([]byte, bytesPerSecond)
	var mark state.HistoryPosition
	appendUpTo := func(sequence uint64) {
		for mark.Sequence < sequence {
			mark.Sequence++
			buffer.GrowForUsers(userCount)
			buffer.Append(data, mark)
		}
	}
	appendUpTo(45)
	if resumed := buffer.getMark(writer.findResumeSequence(0)); resumed.Sequence != 0 {
		t.Errorf("after 45 s the segments resume at sequence %d, expected 0", resumed.Sequence)
	}
	appendUpTo(100)
	if backlogBytes := buffer.countBytesAfter(writer.findResumeSequence(0)); backlogBytes == 0 || backlogBytes > mirrorBufferBytes {
		t.Errorf("after a gap the backlog has %d bytes, expected 1 to %d", backlogBytes, mirrorBufferBytes)
	}
}
