package s3api

import (
	"strconv"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func (x *exchange) getHeader(name string) string {
	value, _ := sigv4.FindField(x.request.Headers, name)
	return value
}

func (x *exchange) getParameter(name string) string {
	value, _ := sigv4.FindField(x.query, name)
	return value
}

func (x *exchange) hasParameter(name string) bool {
	_, found := sigv4.FindField(x.query, name)
	return found
}

// getIntegerParameter returns fallback if the parameter is absent.
func (x *exchange) getIntegerParameter(name string, fallback, minimum, maximum int) (int, error) {
	text, found := sigv4.FindField(x.query, name)
	if !found {
		return fallback, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, model.ErrInvalidArgument.WithMessage("The parameter %s is %q, not an integer from %d to %d.", name, text, minimum, maximum)
	}
	return value, nil
}

func (x *exchange) getObjectRef() model.ObjectRef {
	return model.ObjectRef{Bucket: x.bucket, Key: x.key, VersionID: x.getParameter("versionId")}
}

func (x *exchange) getUploadRef() model.UploadRef {
	return model.UploadRef{Bucket: x.bucket, Key: x.key, UploadID: x.getParameter("uploadId")}
}

func (x *exchange) addOptionalHeader(name, value string) {
	if value != "" {
		x.response.AddHeader(name, value)
	}
}

func (x *exchange) escapePath(path string) string {
	return wipe.AliasString(sigv4.AppendEscapedPath(x.request.Arena.Reserve(sigv4.MaxEscapedBytes*len(path)), path))
}
