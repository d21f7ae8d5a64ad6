package s3api

import (
	"cmp"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/formpolicy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/payload"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

const postObjectOperationName = "PostObject"

var errInvalidPolicy = model.NewError(http.StatusBadRequest, "InvalidPolicyDocument", "The policy is invalid.")

// authenticateForm verifies the signature of a form and checks its fields against the
// policy. It then rewrites the request as the PutObject that the form stands for.
func (x *exchange) authenticateForm() (err error) {
	if x.form, err = payload.ReadForm(&x.Request); err != nil {
		return err
	}
	accessKey, err := x.VerifyFormSignature(x.form.Fields)
	if err != nil {
		return err
	}
	f := x.form
	if f.Policy, err = formpolicy.Parse(f.GetField("policy")); err != nil {
		return errInvalidPolicy.WithMessage("Invalid policy: %v.", err)
	}
	// The client may have chosen the fields long after the head.
	if err := x.CheckExpiry(); err != nil {
		return err
	}
	switch remaining := f.Policy.ExpiresAt.Sub(x.GetCurrentGrantTime()); {
	case remaining < 0:
		return model.ErrAccessDenied.WithMessage("The policy has expired.")
	case remaining > sigv4.MaxPresignedExpiry+sigv4.MaxClockSkew:
		return errInvalidPolicy.WithMessage("The policy expires more than 7 days from now.")
	case cmp.Or(f.GetField("bucket"), x.Bucket) != x.Bucket:
		return model.ErrAccessDenied.WithMessage("The form field bucket is not the bucket of the URL.")
	}
	f.Fields = slices.DeleteFunc(f.Fields, func(field model.Field) bool { return field.Name == "bucket" })
	for index := range f.Fields {
		if f.Fields[index].Value, err = expandFileName(f.Fields[index].Value, f.FileName); err != nil {
			return err
		}
	}
	if err := f.Policy.CheckFields(append(f.Fields, model.Field{Name: "bucket", Value: x.Bucket})); err != nil {
		return model.ErrAccessDenied.WithMessage("Invalid according to the policy: %v.", err)
	}
	x.AccessKey, x.PayloadHash = accessKey, sigv4.UnsignedPayload
	return x.adoptFormFields()
}

func expandFileName(value, fileName string) (string, error) {
	const variable = "${filename}"
	if count := strings.Count(value, variable); count > 0 && (count*len(fileName) > validation.MaxKeyBytes || !utf8.ValidString(fileName)) {
		return "", model.ErrInvalidArgument.WithMessage("The file name is not UTF-8, or expands to more than %d bytes in one field.", validation.MaxKeyBytes)
	}
	return strings.ReplaceAll(value, variable, fileName), nil
}

// adoptFormFields drops the request's own headers, which the policy does not cover.
func (x *exchange) adoptFormFields() error {
	if x.Key = x.form.GetField("key"); x.Key == "" {
		return model.ErrInvalidArgument.WithMessage("The form has no field named key before its file.")
	}
	x.HTTP.Headers = slices.DeleteFunc(x.HTTP.Headers, func(header model.Field) bool {
		return header.Name != "host" && header.Name != "origin" && header.Name != "x-forwarded-proto"
	})
	for _, field := range x.form.Fields {
		if field.Name == "acl" {
			field.Name = "x-amz-acl"
		}
		if auth.IsSignatureField(field.Name) || !auth.IsHeaderParameter(field.Name) && field.Name != "expires" {
			continue
		}
		if !httpguts.ValidHeaderFieldName(field.Name) || !httpguts.ValidHeaderFieldValue(field.Value) {
			return model.ErrInvalidArgument.WithMessage("The form field %.64q is not valid as a header.", field.Name)
		}
		x.HTTP.Headers = append(x.HTTP.Headers, field)
	}
	return validation.CheckNames(x.Bucket, x.Key)
}

func (x *exchange) postObject() error {
	input, algorithm, err := x.prepareWrite()
	if document := x.form.GetField("tagging"); err == nil && document != "" {
		input.Tags, err = validation.ParseTagging([]byte(document), validation.MaxObjectTagCount)
	}
	if err := cmp.Or(err, x.CheckNewTags(input.Tags)); err != nil {
		return err
	}
	if input.Body, err = x.openFormFile(algorithm); err != nil {
		return err
	}
	if err := x.commitWrite(input); err != nil {
		return err
	}
	x.writeFormResponse(input.Body.Digest())
	return nil
}

func (x *exchange) writeFormResponse(digest model.Digest) {
	// Like S3, ignore a redirection that is not a URL.
	redirect, err := url.Parse(cmp.Or(x.form.GetField("success_action_redirect"), x.form.GetField("redirect")))
	if err == nil && redirect.Host != "" && (redirect.Scheme == "http" || redirect.Scheme == "https") {
		added := url.Values{"bucket": {x.Bucket}, "key": {x.Key}, "etag": {`"` + digest.ETag + `"`}}.Encode()
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+added, "&")
		x.response.Status = http.StatusSeeOther
		x.response.AddHeader("Location", redirect.String())
		return
	}
	location := x.formatLocation()
	x.response.AddHeader("Location", location)
	switch x.form.GetField("success_action_status") {
	case "200":
	case "201":
		x.response.Status = http.StatusCreated
		document := x.startObjectXML("PostResponse")
		document.AddText("Location", location)
		document.AddETag(digest.ETag)
		document.Finish()
	default:
		x.response.Status = http.StatusNoContent
	}
}

// openFormFile reads a small file at once, and admits a large one as a transfer.
func (x *exchange) openFormFile(required *checksum.Algorithm) (model.Body, error) {
	file, err := x.payload.OpenFile(&x.SignedRequest, x.form, &x.hashes, required)
	if err != nil {
		return nil, err
	}
	if file.GetMinSize() > maxBufferedBytes {
		return file, x.beginTransfer()
	}
	content, err := x.readFromClient(io.LimitReader(file, maxBufferedBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxBufferedBytes {
		file.UnreadPrefix(content)
		return file, x.beginTransfer()
	}
	return file.ReplayContent(content), nil
}
