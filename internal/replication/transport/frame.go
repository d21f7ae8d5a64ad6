package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/bufferpool"
)

const (
	// MaxPayloadBytes is the size limit of a request, reply or message.
	MaxPayloadBytes = 32 << 20

	frameHeaderBytes = 15
)

type frameKind uint8

const (
	frameRequest frameKind = iota + 1
	frameMessage
	frameReply
	frameError
	framePing
	framePong
)

// frameHeader precedes each payload, after the payload's 4-byte length.
type frameHeader struct {
	kind   frameKind
	method wire.Method
	callID uint32
	// timeoutMillis is the time left until the caller's deadline; 0 means none.
	// In a reply the field holds Reply.FlushInterval in microseconds, which release 0.5.0 ignores.
	timeoutMillis uint32
}

func appendFrame(buffer []byte, header frameHeader, payload []byte) []byte {
	return append(appendFrameHeader(buffer, header, len(payload)), payload...)
}

func appendFrameHeader(buffer []byte, header frameHeader, payloadBytes int) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(payloadBytes))
	buffer = append(buffer, byte(header.kind))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(header.method))
	buffer = binary.BigEndian.AppendUint32(buffer, header.callID)
	return binary.BigEndian.AppendUint32(buffer, header.timeoutMillis)
}

// readFrames passes each frame to handle until reading or handle fails.
func readFrames(reader io.Reader, maxPayloadBytes uint32, handle func(frameHeader, []byte) error) error {
	encoded := make([]byte, frameHeaderBytes)
	for {
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return err
		}
		length := binary.BigEndian.Uint32(encoded)
		if length > maxPayloadBytes {
			return fmt.Errorf("frame of %d bytes exceeds limit %d", length, maxPayloadBytes)
		}
		payload := bufferpool.Get(int(length))
		if _, err := io.ReadFull(reader, payload); err != nil {
			return err
		}
		header := frameHeader{
			kind:          frameKind(encoded[4]),
			method:        wire.Method(binary.BigEndian.Uint16(encoded[5:])),
			callID:        binary.BigEndian.Uint32(encoded[7:]),
			timeoutMillis: binary.BigEndian.Uint32(encoded[11:]),
		}
		if err := handle(header, payload); err != nil {
			return err
		}
	}
}
