package httpserver

import (
	"bytes"
	"errors"
	"unsafe"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

// This file moves a connection between its owners. Its loop serves a request that has arrived completely, in steps that
// do not block. From the first point at which the request would have to wait for anything but a Resume, a worker
// continues it, with the same code.

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput() {
	s := c.server.takeState(c)
	s.prefetchForRequest()
	switch {
	case c.secure != nil && !c.secure.isHandshaken:
		s.moveToWorker((*requestState).performHandshake)
	case !s.findRequest():
	case !s.bufferHead():
		s.moveToWorker((*requestState).serveRequest)
	default:
		s.beginRequest()
		isBuffered := int64(len(s.request.BufferedBody)) == s.request.ContentLength
		if s.readErr != nil || !isBuffered || s.options.expectsContinue {
			s.moveToWorker((*requestState).answerRequest)
		} else {
			s.runStep()
		}
	}
}

// HandleResumption implements eventloop.Handler.
func (c *connection) HandleResumption() { c.state.runStep() }

// prefetchForRequest requests the memory that a new request writes, so that it arrives during the system call that reads
// the request. A loop releases hundreds of states before it takes them again.
func (s *requestState) prefetchForRequest() {
	s.connection.Prefetch(0)
	s.connection.Prefetch(1)
}

// Prefetch implements eventloop.Handler.
func (c *connection) Prefetch(depth int) {
	const typicalHeadBytes, typicalHeaderBytes = 448, 6 * 32
	s := c.state
	if depth == 0 {
		prefetch.LoadPrefix(s, unsafe.Offsetof(s.initialRequestHeaders)+typicalHeaderBytes)
		prefetch.LoadPrefix(&s.initialHead, typicalHeadBytes)
		return
	}
	for _, target := range [...]prefetch.Target{s.request.HandlerState, s.step.Saved} {
		if target != nil {
			target.Prefetch(depth - 1)
		}
	}
}

// findRequest reports whether a request has begun to arrive. Otherwise it has released s, and has made the connection
// idle or has closed it. It does not block.
func (s *requestState) findRequest() bool {
	c := s.connection
	c.mayBlock = false
	first, err := s.reader.Peek(1)
	if err == nil && first[0] == lineEnd[0] && !c.hasSkippedLineEnd {
		err = s.skipLineEnd()
	}
	switch {
	case err == nil:
		c.startPhase(true)
		return true
	case errors.Is(err, eventloop.ErrWouldBlock) && len(c.unsent) == 0:
		s.release()
		c.Release()
	default:
		s.closeConnection()
	}
	return false
}

// skipLineEnd discards the extra CRLF with which some clients end a body, and fails unless more input follows.
func (s *requestState) skipLineEnd() error {
	if input, _ := s.reader.Peek(len(lineEnd)); string(input) == lineEnd {
		_, _ = s.reader.Discard(len(lineEnd)) // Buffered bytes cannot fail.
		s.connection.hasSkippedLineEnd = true
	}
	if s.reader.Buffered() == 0 {
		s.wipeInput()
	}
	_, err := s.reader.Peek(1)
	return err
}

// bufferHead reports whether the whole head of the request has arrived. TLS delivers one record for each read.
func (s *requestState) bufferHead() bool {
	for byteCount := s.reader.Buffered(); ; byteCount = s.reader.Buffered() + 1 {
		if _, err := s.reader.Peek(byteCount); err != nil {
			return false
		}
		input, _ := s.reader.Peek(s.reader.Buffered()) // Buffered bytes cannot fail.
		if bytes.Contains(input, []byte(lineEnd+lineEnd)) {
			return true
		}
	}
}

func (s *requestState) runStep() {
	c := s.connection
	s.step.BeginStep(c)
	c.server.config.Handler.ServeRequest(&s.step, &s.request, &s.response)
	switch outcome := s.step.GetOutcome(); {
	case outcome == steps.Suspended:
		c.Suspend()
	case outcome == steps.MustBlock:
		s.moveToWorker((*requestState).runLastStep)
	case s.response.Stream != nil || s.response.Delay > 0:
		s.moveToWorker((*requestState).sendResponse)
	default:
		s.sendResponseFromLoop()
	}
}

func (s *requestState) runLastStep() (isReusable bool) {
	s.connection.server.config.Handler.ServeRequest(s.step.ContinueBlocking(s.connection.requestContext), &s.request, &s.response)
	return s.sendResponse()
}

func (s *requestState) sendResponseFromLoop() {
	c := s.connection
	if isReusable := s.sendResponse(); !isReusable || len(c.unsent) > 0 {
		s.moveToWorker(func(*requestState) bool { return c.sendUnsent() == nil && isReusable && !c.isInterrupted.Load() })
		return
	}
	// A client that pipelines its requests must not keep the loop.
	if s.endRequest(); s.findRequest() {
		s.moveToWorker((*requestState).serveRequest)
	}
}

// moveToWorker has a worker call finishRequest, which reports whether the connection can carry another request.
func (s *requestState) moveToWorker(finishRequest func(*requestState) (isReusable bool)) {
	s.finishRequest = finishRequest
	s.connection.server.workers.StartJob(s)
}

// RunJob implements eventloop.Job.
func (s *requestState) RunJob() {
	c := s.connection
	for finishRequest := s.finishRequest; ; finishRequest = (*requestState).serveRequest {
		c.mayBlock = true
		if !finishRequest(s) {
			break
		}
		if s.endRequest(); !s.findRequest() {
			return
		}
	}
	s.wipeInput()
	if c.secure != nil && c.secure.isHandshaken && !c.isInterrupted.Load() {
		_ = c.secure.CloseWrite() // The client may already have left.
	}
	c.discardInput(s.readBuffer)
	s.closeConnection()
}

func (s *requestState) performHandshake() (isReusable bool) {
	secure := s.connection.secure
	secure.isHandshaken = secure.Handshake() == nil
	return secure.isHandshaken
}

// closeConnection also releases s.
func (s *requestState) closeConnection() {
	c := s.connection
	s.wipeInput()
	s.release()
	_ = c.Close() // A timeout may have closed it.
	if clear(c.unsent); c.secure != nil {
		clear(c.secure.input.memory)
	}
	c.server.removeConnection(c)
}
