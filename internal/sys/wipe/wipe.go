// Package wipe keeps plaintext in memory that its owner can zero. The garbage
// collector zeroes nothing that it frees, so a buffer that append has replaced, or
// a string copied from it, would hold user data until its memory is reused.
package wipe

import (
	"crypto/sha512"
	"errors"
	"hash"
	"io"
	"unsafe"
)

const (
	minBlockBytes = 256
	// maxKeptBlockBytes bounds the memory that an idle Arena holds.
	maxKeptBlockBytes = 4 << 10
)

// Grow is slices.Grow, and zeroes buffer if it replaces it.
func Grow(buffer []byte, extraBytes int) []byte {
	if cap(buffer)-len(buffer) >= extraBytes {
		return buffer
	}
	grown := append(make([]byte, 0, max(len(buffer)+extraBytes, 2*cap(buffer))), buffer...)
	clear(buffer)
	return grown
}

// Append is append, and zeroes buffer if it replaces it.
func Append[Text []byte | string](buffer []byte, text Text) []byte {
	return append(Grow(buffer, len(text)), text...)
}

// AliasString returns buffer as a string without copying it. The string is valid
// until buffer is modified.
func AliasString(buffer []byte) string { return unsafe.String(unsafe.SliceData(buffer), len(buffer)) }

// AliasBytes returns the bytes of text without copying them. They must not be modified.
func AliasBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// Arena holds buffers that are zeroed together. Its zero value is ready, and it is
// not safe for concurrent use.
type Arena struct {
	block   []byte
	adopted [][]byte
}

// Reserve returns an empty buffer of capacityBytes that is valid until Reset.
func (a *Arena) Reserve(capacityBytes int) []byte {
	if cap(a.block)-len(a.block) < capacityBytes {
		a.Adopt(a.block)
		a.block = make([]byte, 0, max(capacityBytes, 2*cap(a.block), minBlockBytes))
	}
	start, end := len(a.block), len(a.block)+capacityBytes
	a.block = a.block[:end]
	return a.block[start:start:end]
}

// Concatenate returns the concatenation of texts, which is valid until Reset.
func (a *Arena) Concatenate(texts ...string) string {
	totalBytes := 0
	for _, text := range texts {
		totalBytes += len(text)
	}
	buffer := a.Reserve(totalBytes)
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return AliasString(buffer)
}

// ReadAll is io.ReadAll, with a result that is valid until Reset.
func (a *Arena) ReadAll(source io.Reader) (data []byte, err error) {
	for err == nil {
		var count int
		data = Grow(data, minBlockBytes)
		count, err = source.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
	}
	if a.Adopt(data[:cap(data)]); errors.Is(err, io.EOF) {
		return data, nil
	}
	return data, err
}

// Adopt makes Reset zero buffer too.
func (a *Arena) Adopt(buffer []byte) {
	if len(buffer) > 0 {
		a.adopted = append(a.adopted, buffer)
	}
}

// Reset zeroes every buffer that was reserved or adopted since the last Reset.
func (a *Arena) Reset() {
	for _, buffer := range a.adopted {
		clear(buffer)
	}
	clear(a.adopted)
	clear(a.block)
	a.block, a.adopted = a.block[:0], a.adopted[:0]
	if cap(a.block) > maxKeptBlockBytes {
		a.block = nil
	}
}

var zeros [sha512.BlockSize]byte

// Hash resets state, and overwrites the last partial block of its input, which
// Reset alone leaves in place.
func Hash(state hash.Hash) {
	state.Reset()
	state.Write(zeros[:state.BlockSize()-1])
	state.Reset()
}
