package s3api

import (
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func (x *exchange) addOptionalHeader(name, value string) {
	if value != "" {
		x.response.AddHeader(name, value)
	}
}

func (x *exchange) escapePath(path string) string {
	return wipe.AliasString(sigv4.AppendEscapedPath(x.HTTP.Arena.Reserve(sigv4.MaxEscapedBytes*len(path)), path))
}

func (x *exchange) addETagHeader(digest model.Digest) {
	x.response.AddHeader("ETag", x.HTTP.Arena.Concatenate(`"`, digest.ETag, `"`))
}

func (x *exchange) addChecksumHeaders(digest model.Digest) {
	if algorithm, value := digest.SplitChecksum(); algorithm != nil {
		x.response.AddHeader(algorithm.Header, value)
		x.response.AddHeader("x-amz-checksum-type", digest.GetChecksumType())
	}
}

func (x *exchange) startXML(root string) *s3xml.Writer {
	return s3xml.Start(x.response, root, s3xml.Namespace)
}
