package s3api

import (
	"errors"
	"io"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
)

// formFile is the Body of a form. A form does not declare the size of its file, so
// Size is the length of the whole request until the file has ended.
type formFile struct {
	*payload
	form          *form
	receivedBytes int64
}

func (x *exchange) openFormFile(required *checksum.Algorithm) (Body, error) {
	p := &x.payload
	*p = payload{control: x.request.Control, source: x.form.file, size: x.request.ContentLength}
	if err := x.startDigest(p, required); err != nil {
		return nil, err
	}
	file := &formFile{payload: p, form: x.form}
	minFileBytes := p.size - 2*maxFormFieldBytes
	if err := file.checkMaxSize(minFileBytes); err != nil {
		return nil, err
	}
	if minFileBytes > maxBufferedBytes {
		return file, x.beginTransfer()
	}
	// A slow client must not occupy the slot of a small request.
	slot := x.slot
	x.releaseSlot()
	content, err := x.request.Arena.ReadAll(file)
	if err != nil {
		return nil, err
	}
	p.source, p.verifiedBytes, p.remainingBytes, p.err = nil, content, p.size, nil
	return p, x.acquireSlot(slot)
}

func (f *formFile) checkMaxSize(sizeBytes int64) error {
	if limit := min(f.form.policy.MaxBytes, maxPayloadBytes); sizeBytes > limit {
		return errEntityTooLarge.WithMessage("The file exceeds the limit of %d bytes.", limit)
	}
	return nil
}

func (f *formFile) Read(buffer []byte) (int, error) {
	if f.err != nil {
		return 0, f.err
	}
	count, err := f.source.Read(buffer)
	f.digester.hashBytes(buffer[:count])
	f.receivedBytes += int64(count)
	switch f.err = f.checkMaxSize(f.receivedBytes); {
	case f.err != nil:
	case errors.Is(err, io.EOF):
		f.err = f.finishFile()
	case err != nil:
		f.err = classifyReadError(err)
	}
	if f.err != nil && !errors.Is(f.err, io.EOF) {
		clear(buffer[:count])
		return 0, f.err
	}
	return count, f.err
}

// finishFile returns io.EOF if the file is valid and the whole request has arrived.
func (f *formFile) finishFile() error {
	if f.size-f.receivedBytes > 2*maxFormFieldBytes {
		return errFormTooLarge
	}
	// Like S3, ignore the fields after the file.
	if _, err := io.Copy(io.Discard, &f.form.source); err != nil {
		return classifyReadError(err)
	}
	if f.receivedBytes < f.form.policy.MinBytes {
		return errEntityTooSmall.WithMessage("The file is smaller than the policy's minimum of %d bytes.", f.form.policy.MinBytes)
	}
	if err := f.verify(); err != nil {
		return err
	}
	f.size = f.receivedBytes
	return io.EOF
}
