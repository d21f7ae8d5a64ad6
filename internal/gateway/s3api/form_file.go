package s3api

import (
	"errors"
	"io"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// formFile is the Body of a form. A form does not declare the size of its file, so
// Size is larger than the file until the file has ended.
type formFile struct {
	*payload
	form          *form
	receivedBytes int64
	// minBytes is the smallest size of the file that the length of the request allows.
	minBytes int64
	// readAhead is content that Read has hashed already, and returns again.
	readAhead []byte
}

func (x *exchange) openFormFile(required *checksum.Algorithm) (model.Body, error) {
	p := &x.payload
	*p = payload{exchange: x, source: x.form.file, size: x.request.ContentLength}
	if err := x.startDigest(p, required); err != nil {
		return nil, err
	}
	file := &formFile{payload: p, form: x.form, minBytes: p.size - 2*maxFormFieldBytes}
	if p.size < 0 { // The request is chunked.
		p.size = maxPayloadBytes + 1
	}
	if err := file.checkMaxSize(file.minBytes); err != nil {
		return nil, err
	}
	if file.minBytes > maxBufferedBytes {
		return file, x.beginTransfer()
	}
	content, err := x.readFromClient(io.LimitReader(file, maxBufferedBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxBufferedBytes {
		file.readAhead = content
		return file, x.beginTransfer()
	}
	p.source, p.verifiedBytes, p.remainingBytes, p.err = nil, content, p.size, nil
	return p, nil
}

func (f *formFile) checkMaxSize(sizeBytes int64) error {
	if limit := min(f.form.policy.MaxBytes, maxPayloadBytes); sizeBytes > limit {
		return model.ErrEntityTooLarge.WithMessage("The file exceeds the limit of %d bytes.", limit)
	}
	return nil
}

func (f *formFile) Read(buffer []byte) (int, error) {
	if len(f.readAhead) > 0 {
		count := copy(buffer, f.readAhead)
		f.readAhead = f.readAhead[count:]
		return count, nil
	}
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
	// Like S3, ignore the fields after the file.
	f.form.source.N = 2 * maxFormFieldBytes
	if _, err := io.Copy(io.Discard, &f.form.source); err != nil {
		return classifyReadError(err)
	}
	if f.form.source.N == 0 || f.receivedBytes < f.minBytes {
		return errFormTooLarge
	}
	if f.receivedBytes < f.form.policy.MinBytes {
		return model.ErrEntityTooSmall.WithMessage("The file is smaller than the policy's minimum of %d bytes.", f.form.policy.MinBytes)
	}
	if err := f.verify(); err != nil {
		return err
	}
	f.size = f.receivedBytes
	return io.EOF
}
