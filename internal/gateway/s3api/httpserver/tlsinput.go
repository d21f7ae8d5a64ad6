package httpserver

// tlsInput is the connection below crypto/tls, which decrypts each record in the buffer
// that it has read it into. That buffer is private, but Read is handed its free space.
//
// This relies on crypto/tls using one bytes.Buffer for each connection, and never
// recycling its memory. test/keywipe and test/s3clients cover both over HTTPS.
type tlsInput struct {
	*connection
	// memory is the known part of the current buffer, up to its end.
	memory []byte
	// receivedBytes counts the input since markStale. staleBytes is how much of its buffer the next Read zeroes first.
	receivedBytes, staleBytes int
}

func (t *tlsInput) Read(free []byte) (int, error) {
	whole := free[:cap(free)]
	switch {
	case len(whole) == 0:
	case len(t.memory) == 0 || &t.memory[len(t.memory)-1] != &whole[len(whole)-1]:
		clear(t.memory) // crypto/tls has moved to a larger buffer.
		t.memory = whole
	case len(whole) > len(t.memory):
		t.memory = whole
	}
	clear(free[:min(len(free), t.staleBytes)])
	t.staleBytes = 0
	count, err := t.connection.Read(free)
	t.receivedBytes += count
	return count, err
}

// markStale follows a request.
func (t *tlsInput) markStale() { t.receivedBytes, t.staleBytes = 0, t.staleBytes+t.receivedBytes }
