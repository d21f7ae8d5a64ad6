package payload

import (
	"errors"
	"io"

	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// FormFile is the Body of a form. A form does not declare the size of its file, so
// Size is larger than the file until the file has ended.
type FormFile struct {
	*Reader
	form          *Form
	receivedBytes int64
	// minBytes is the smallest size of the file that the length of the request allows.
	minBytes int64
	// readAhead is content that Read has hashed already, and returns again.
	readAhead []byte
}

// OpenFile is Open for the file of form, whose policy must be set.
func (p *Reader) OpenFile(request *auth.SignedRequest, form *Form, hashes *HashCache, required *checksum.Algorithm) (*FormFile, error) {
	*p = Reader{request: request, source: form.file, size: request.HTTP.ContentLength}
	if err := p.startDigest(hashes, required); err != nil {
		return nil, err
	}
	file := &FormFile{Reader: p, form: form, minBytes: p.size - 2*maxFormFieldBytes}
	if p.size < 0 { // The request is chunked.
		p.size = MaxPayloadBytes + 1
	}
	return file, file.checkMaxSize(file.minBytes)
}

// GetMinSize returns the smallest size of the file that the length of the request allows.
func (f *FormFile) GetMinSize() int64 { return f.minBytes }

// UnreadPrefix makes Read return prefix again, which must be all that it has returned so far.
func (f *FormFile) UnreadPrefix(prefix []byte) { f.readAhead = prefix }

// ReplayContent returns a payload of content, which must be all that Read has returned before io.EOF.
func (f *FormFile) ReplayContent(content []byte) *Reader {
	f.source, f.verifiedBytes, f.remainingBytes, f.err = nil, content, f.size, nil
	return f.Reader
}

func (f *FormFile) checkMaxSize(sizeBytes int64) error {
	if limit := min(f.form.Policy.MaxBytes, MaxPayloadBytes); sizeBytes > limit {
		return model.ErrEntityTooLarge.WithMessage("The file exceeds the limit of %d bytes.", limit)
	}
	return nil
}

func (f *FormFile) Read(buffer []byte) (int, error) {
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
		f.err = ClassifyReadError(err)
	}
	if f.err != nil && !errors.Is(f.err, io.EOF) {
		clear(buffer[:count])
		return 0, f.err
	}
	return count, f.err
}

// finishFile returns io.EOF if the file is valid and the whole request has arrived.
func (f *FormFile) finishFile() error {
	// Like S3, ignore the fields after the file.
	f.form.source.N = 2 * maxFormFieldBytes
	if _, err := io.Copy(io.Discard, &f.form.source); err != nil {
		return ClassifyReadError(err)
	}
	if f.form.source.N == 0 || f.receivedBytes < f.minBytes {
		return errFormTooLarge
	}
	if f.receivedBytes < f.form.Policy.MinBytes {
		return model.ErrEntityTooSmall.WithMessage("The file is smaller than the policy's minimum of %d bytes.", f.form.Policy.MinBytes)
	}
	if err := f.Verify(); err != nil {
		return err
	}
	f.size = f.receivedBytes
	return io.EOF
}
