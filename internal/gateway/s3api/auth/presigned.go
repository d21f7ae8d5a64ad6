package auth

import (
	"encoding/base64"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/sigv2"
)

// authenticateLegacyURL moves parameters into headers first, because Signature
// Version 2 signs them as headers.
func (r *SignedRequest) authenticateLegacyURL() error {
	accessKey, err := r.findAccessKey(r.LegacyAuthorization.AccessKeyID, r.findSessionToken())
	if err != nil {
		return err
	}
	message := sigv4.Message{Method: r.HTTP.Method, Path: r.HTTP.Arena.Concatenate("/", r.Bucket, "/", r.Key), Headers: r.HTTP.Headers}
	isSent := map[model.Field]bool{}
	for _, header := range r.HTTP.Headers {
		isSent[header] = true
	}
	for index, parameter := range r.Query {
		if IsHeaderParameter(parameter.Name) {
			r.Query[index].Value = textproto.TrimString(parameter.Value) // The signature omits the padding.
		}
		header := model.Field{Name: strings.ToLower(parameter.Name), Value: r.Query[index].Value}
		switch {
		case !IsHeaderParameter(parameter.Name):
			message.Query = append(message.Query, parameter)
		case !isSent[header]:
			message.Headers = append(message.Headers, header)
		}
	}
	if err := r.LegacyAuthorization.Verify(accessKey.Secret, message, r.GetGrantTime()); err != nil {
		return err
	}
	r.AccessKey, r.PayloadHash = accessKey, sigv4.UnsignedPayload
	return r.addQueryHeaders()
}

// RemoveUnsignedMetadata keeps the holder of a SigV2 URL from choosing stored headers that its signature cannot cover.
func (r *SignedRequest) RemoveUnsignedMetadata() error {
	// Without its encoding, the content would be misread.
	if r.GetHeader("content-encoding") != "" {
		return model.ErrAccessDenied.WithMessage("Signature Version 2 does not cover Content-Encoding. Presign the URL with Signature Version 4.")
	}
	r.HTTP.Headers = slices.DeleteFunc(r.HTTP.Headers, func(header model.Field) bool {
		return model.IsStoredHeader(header.Name) && !sigv2.CoversHeader(header.Name)
	})
	return nil
}

// IsHeaderParameter reports whether a query parameter stands for a header.
// Presigners move headers into the query, so that the URL is all that a browser needs.
func IsHeaderParameter(name string) bool {
	switch name = strings.ToLower(name); name {
	case "cache-control", "content-disposition", "content-encoding", "content-language", "content-md5", "content-type",
		"if-match", "if-modified-since", "if-none-match", "if-unmodified-since", "range":
		return true
	}
	return strings.HasPrefix(name, model.AmzPrefix)
}

// IsSignatureField reports whether the lower-case name is that of a parameter or form field that carries the
// signature.
func IsSignatureField(name string) bool { return slices.Contains(signatureFields, name) }

var signatureFields = []string{
	"x-amz-algorithm", "x-amz-content-sha256", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signature", "x-amz-signedheaders", model.SessionTokenHeader,
}

// mayStandForHeader is false for the parameters of most URLs, and allocates nothing for them.
func mayStandForHeader(parameter model.Field) bool {
	isSignature := slices.ContainsFunc(signatureFields, func(name string) bool {
		return len(name) == len(parameter.Name) && strings.EqualFold(name, parameter.Name)
	})
	return !isSignature && IsHeaderParameter(parameter.Name)
}

// isChecksumPlaceholder reports whether parameter is the checksum of an empty body, with
// which some SDKs presign a PUT because they do not see the real body.
func isChecksumPlaceholder(parameter model.Field) bool {
	algorithm := checksum.FindByHeader(parameter.Name)
	return algorithm != nil && parameter.Value == base64.StdEncoding.EncodeToString(algorithm.NewHash().Sum(nil))
}

// addQueryHeaders turns parameters into the headers that they stand for. They
// replace a standard header, which the signature need not cover.
func (r *SignedRequest) addQueryHeaders() error {
	if !slices.ContainsFunc(r.Query, mayStandForHeader) {
		return nil
	}
	sentIndexes := map[string]int{}
	for index, header := range slices.Backward(r.HTTP.Headers) {
		sentIndexes[header.Name] = index
	}
	for _, parameter := range r.Query {
		parameter.Name = strings.ToLower(parameter.Name)
		if IsSignatureField(parameter.Name) || !IsHeaderParameter(parameter.Name) || isChecksumPlaceholder(parameter) || parameter.Name == "x-amz-sdk-checksum-algorithm" {
			continue
		}
		if !httpguts.ValidHeaderFieldName(parameter.Name) || !httpguts.ValidHeaderFieldValue(parameter.Value) {
			return model.ErrInvalidArgument.WithMessage("The parameter %q is not valid as a header.", parameter.Name)
		}
		switch index, isSent := sentIndexes[parameter.Name]; {
		case isSent && !strings.HasPrefix(parameter.Name, model.AmzPrefix):
			r.HTTP.Headers[index] = parameter
		case !isSent || r.HTTP.Headers[index] != parameter:
			r.HTTP.Headers = append(r.HTTP.Headers, parameter)
		}
	}
	return nil
}
