package s3api

import (
	"errors"
	"io"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/payload"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

const (
	// maxBufferedBytes is the largest body that is held in memory and not
	// streamed: a 64 KiB payload and its chunk framing.
	maxBufferedBytes = model.MaxSmallBodyBytes
	// maxDocumentBytes bounds an XML or JSON body. A list of 10,000 parts with
	// SHA-256 checksums takes 2 MiB.
	maxDocumentBytes = 4 << 20
)

// bufferSmallBody reads the body if it is known not to exceed maxBufferedBytes.
func (x *exchange) bufferSmallBody() error {
	length := x.HTTP.ContentLength
	if x.body.IsPresent || x.form != nil || length < 0 || length > maxBufferedBytes {
		return nil
	}
	x.body.IsPresent = true
	if x.body.Bytes = x.HTTP.BufferedBody; int64(len(x.body.Bytes)) == length {
		return nil
	}
	x.body.Allocate(int(length))
	if _, err := io.ReadFull(x.HTTP.Body, x.body.Bytes); err != nil {
		return payload.ClassifyReadError(err)
	}
	return x.recheckAfterBody()
}

// bufferDocument reads a body of up to maxDocumentBytes.
func (x *exchange) bufferDocument() error {
	if err := x.bufferSmallBody(); err != nil || x.body.IsPresent {
		return err
	}
	if x.HTTP.ContentLength > maxDocumentBytes {
		return model.ErrDocumentTooLarge
	}
	document, err := x.readFromClient(io.LimitReader(x.HTTP.Body, maxDocumentBytes+1))
	switch {
	case errors.Is(err, model.ErrSlowDown):
		return err
	case err != nil:
		return payload.ClassifyReadError(err)
	case len(document) > maxDocumentBytes:
		return model.ErrDocumentTooLarge
	case int64(len(document)) < x.HTTP.ContentLength:
		return model.ErrIncompleteBody
	}
	x.body = payload.Buffer{IsPresent: true, Bytes: document}
	return x.recheckAfterBody()
}

// readDocument returns a verified XML or JSON payload, which is zeroed with the request.
func (x *exchange) readDocument() ([]byte, error) {
	if err := x.bufferDocument(); err != nil {
		return nil, err
	}
	verified, err := x.openPayload(nil)
	if err != nil {
		return nil, err
	}
	return x.HTTP.Arena.ReadAll(verified)
}

// openPayload returns the request's payload. required, unless nil, is the
// checksum algorithm to use even if the request declares none.
func (x *exchange) openPayload(required *checksum.Algorithm) (*payload.Reader, error) {
	p, allowsMissingLength := &x.payload, x.operationName == adminOperationName
	switch err := p.Open(&x.SignedRequest, &x.body, &x.hashes, required, allowsMissingLength); {
	case err != nil:
		return nil, err
	case x.body.IsPresent:
		return p, nil
	case p.Size() == 0:
		return p, x.waitForClient(p.Verify) // It reads the trailers.
	}
	return p, x.beginTransfer()
}

// findRequestedAlgorithm returns x-amz-checksum-algorithm, or nil.
func (x *exchange) findRequestedAlgorithm() (*checksum.Algorithm, error) {
	name := x.GetHeader("x-amz-checksum-algorithm")
	algorithm := checksum.FindByName(name)
	if algorithm == nil && name != "" {
		return nil, model.ErrNotImplemented.WithMessage("The checksum algorithm %q is not supported.", name)
	}
	return algorithm, nil
}

// readXMLDocument is readDocument, and reserves the memory for Decode.
func (x *exchange) readXMLDocument() ([]byte, error) {
	document, err := x.readDocument()
	if err != nil {
		return nil, err
	}
	switch nodeCount := s3xml.CountNodes(document); {
	case nodeCount > maxXMLNodeCount:
		return nil, model.ErrMalformedXML.WithMessage("The XML has %d elements and attributes, more than the limit of %d.", nodeCount, maxXMLNodeCount)
	case nodeCount > smallXMLNodeCount:
		err = x.reserveMemory(x.memory.GetBytes() + int64(nodeCount)*xmlNodeBytes)
	}
	return document, err
}

// readXML decodes the verified payload into document.
func (x *exchange) readXML(document any) error {
	body, err := x.readXMLDocument()
	if err != nil {
		return err
	}
	return s3xml.Decode(body, document)
}

const (
	// maxXMLNodeCount bounds the elements and attributes of a request. It allows 13 for each of 10,000 parts.
	maxXMLNodeCount = 1 << 17
	// Decoding takes about xmlNodeBytes for each node. Up to smallXMLNodeCount need no reservation.
	xmlNodeBytes      = 256
	smallXMLNodeCount = 4096
)
