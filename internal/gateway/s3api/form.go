package s3api

import (
	"cmp"
	"errors"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/formpolicy"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/sigv2"
)

const (
	postObjectOperationName = "PostObject"
	// maxFormFieldBytes bounds what precedes the file, and what follows it. It is
	// S3's limit of 20 KB, plus the 4 KiB that the parser reads ahead.
	maxFormFieldBytes = 24 << 10
)

var (
	errFormTooLarge  = model.NewError(http.StatusBadRequest, "MaxPostPreDataLengthExceededError", "The form's fields before or after the file exceed 20 KB.")
	errInvalidPolicy = model.NewError(http.StatusBadRequest, "InvalidPolicyDocument", "The policy is invalid.")
	errMalformedForm = model.NewError(http.StatusBadRequest, "MalformedPOSTRequest", "The body is not well-formed multipart/form-data.")
)

// form is a browser's POST upload, read up to the start of its file.
type form struct {
	// fields has names in lower case.
	fields   []model.Field
	policy   *formpolicy.Policy
	source   io.LimitedReader
	file     *multipart.Part
	fileName string
}

func (f *form) getField(name string) string {
	value, _ := sigv4.FindField(f.fields, name)
	return value
}

// classifyFormError explains a failure of the multipart parser.
func (f *form) classifyFormError(err error) error {
	switch {
	case f.source.N == 0:
		return errFormTooLarge
	case classifyReadError(err) == model.ErrRequestTimeout: //nolint:errorlint // It returns this value unwrapped.
		return model.ErrRequestTimeout
	}
	return errMalformedForm
}

func (x *exchange) readForm() (*form, error) {
	mediaType, parameters := parseFormHeader(x.getHeader("content-type"))
	switch {
	case mediaType != "multipart/form-data":
		return nil, model.ErrPreconditionFailed.WithMessage("A POST to a bucket must have the Content-Type multipart/form-data.")
	case x.request.LacksFraming:
		return nil, model.ErrMissingLength
	}
	f := &form{source: io.LimitedReader{R: x.request.Body, N: maxFormFieldBytes}}
	var parts *multipart.Reader
	// The parser's buffer, which the file passes through, is then zeroed when it is collected.
	keymem.Protect(func() { parts = multipart.NewReader(&f.source, parameters["boundary"]) })
	for {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF means a truncated form.
			return nil, model.ErrInvalidArgument.WithMessage("The form has no field named file.")
		} else if err != nil {
			return nil, f.classifyFormError(err)
		}
		_, disposition := parseFormHeader(part.Header.Get("Content-Disposition"))
		name := strings.ToLower(disposition["name"])
		if name == "file" {
			f.file, f.fileName = part, findFileName(disposition)
			f.source.N = math.MaxInt64 // formFile enforces the limits from here on.
			return f, nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, f.classifyFormError(err)
		}
		if indexField(f.fields, name) >= 0 || !utf8.Valid(value) {
			return nil, model.ErrInvalidArgument.WithMessage("The form field %.64q is repeated or is not UTF-8.", name)
		}
		f.fields = append(f.fields, model.Field{Name: name, Value: string(value)})
	}
}

// authenticateForm verifies the signature of a form and checks its fields against the
// policy. It then rewrites the request as the PutObject that the form stands for.
func (x *exchange) authenticateForm() (err error) {
	if x.form, err = x.readForm(); err != nil {
		return err
	}
	accessKey, err := x.verifyFormSignature()
	if err != nil {
		return err
	}
	f := x.form
	if f.policy, err = formpolicy.Parse(f.getField("policy")); err != nil {
		return errInvalidPolicy.WithMessage("Invalid policy: %v.", err)
	}
	switch remaining := f.policy.ExpiresAt.Sub(x.getGrantTime()); {
	case remaining < 0:
		return model.ErrAccessDenied.WithMessage("The policy has expired.")
	case remaining > sigv4.MaxPresignedExpiry+sigv4.MaxClockSkew:
		return errInvalidPolicy.WithMessage("The policy expires more than 7 days from now.")
	case cmp.Or(f.getField("bucket"), x.bucket) != x.bucket:
		return model.ErrAccessDenied.WithMessage("The form field bucket is not the bucket of the URL.")
	}
	f.fields = slices.DeleteFunc(f.fields, func(field model.Field) bool { return field.Name == "bucket" })
	for index := range f.fields {
		if f.fields[index].Value, err = expandFileName(f.fields[index].Value, f.fileName); err != nil {
			return err
		}
	}
	if err := f.policy.CheckFields(append(f.fields, model.Field{Name: "bucket", Value: x.bucket})); err != nil {
		return model.ErrAccessDenied.WithMessage("Invalid according to the policy: %v.", err)
	}
	x.accessKey, x.payloadHash = accessKey, sigv4.UnsignedPayload
	return x.adoptFormFields()
}

func expandFileName(value, fileName string) (string, error) {
	const variable = "${filename}"
	if count := strings.Count(value, variable); count > 0 && (count*len(fileName) > maxKeyBytes || !utf8.ValidString(fileName)) {
		return "", model.ErrInvalidArgument.WithMessage("The file name is not UTF-8, or expands to more than %d bytes in one field.", maxKeyBytes)
	}
	return strings.ReplaceAll(value, variable, fileName), nil
}

func (x *exchange) verifyFormSignature() (accessKey *wire.AccessKey, err error) {
	f := x.form
	policy, token := f.getField("policy"), f.getField(sessionTokenHeader)
	if id := f.getField("awsaccesskeyid"); id != "" {
		if accessKey, err = x.findAccessKey(id, token); err != nil {
			return nil, err
		}
		return accessKey, sigv2.VerifyText(accessKey.Secret, []byte(policy), f.getField("signature"))
	}
	authorization, err := sigv4.ParseFormAuthorization(f.fields)
	if errors.Is(err, sigv4.ErrMalformedQuery) {
		return nil, model.ErrInvalidArgument.WithMessage("%v", err)
	} else if err != nil {
		return nil, err
	}
	if accessKey, err = x.findAccessKey(authorization.AccessKeyID, token); err != nil {
		return nil, err
	}
	return accessKey, authorization.VerifyPolicy(accessKey.Secret, policy)
}

// adoptFormFields drops the request's own headers, which the policy does not cover.
func (x *exchange) adoptFormFields() error {
	if x.key = x.form.getField("key"); x.key == "" {
		return model.ErrInvalidArgument.WithMessage("The form has no field named key before its file.")
	}
	x.request.Headers = slices.DeleteFunc(x.request.Headers, func(header model.Field) bool {
		return header.Name != "host" && header.Name != "origin" && header.Name != "x-forwarded-proto"
	})
	for _, field := range x.form.fields {
		if field.Name == "acl" {
			field.Name = "x-amz-acl"
		}
		if isSignatureField(field.Name) || !isHeaderParameter(field.Name) && field.Name != "expires" {
			continue
		}
		if !httpguts.ValidHeaderFieldName(field.Name) || !httpguts.ValidHeaderFieldValue(field.Value) {
			return model.ErrInvalidArgument.WithMessage("The form field %.64q is not valid as a header.", field.Name)
		}
		x.request.Headers = append(x.request.Headers, field)
	}
	return validateNames(x.bucket, x.key)
}

func (x *exchange) postObject() error {
	input, algorithm, err := x.prepareWrite()
	if document := x.form.getField("tagging"); err == nil && document != "" {
		input.Tags, err = parseTagging([]byte(document), maxObjectTagCount)
	}
	if err := cmp.Or(err, x.checkNewTags(input.Tags)); err != nil {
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
	redirect, err := url.Parse(cmp.Or(x.form.getField("success_action_redirect"), x.form.getField("redirect")))
	if err == nil && redirect.Host != "" && (redirect.Scheme == "http" || redirect.Scheme == "https") {
		added := url.Values{"bucket": {x.bucket}, "key": {x.key}, "etag": {`"` + digest.ETag + `"`}}.Encode()
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+added, "&")
		x.response.Status = http.StatusSeeOther
		x.response.AddHeader("Location", redirect.String())
		return
	}
	location := x.formatLocation()
	x.response.AddHeader("Location", location)
	switch x.form.getField("success_action_status") {
	case "200":
	case "201":
		x.response.Status = http.StatusCreated
		document := x.startObjectXML("PostResponse")
		document.addText("Location", location)
		document.addETag(digest.ETag)
		document.finish()
	default:
		x.response.Status = http.StatusNoContent
	}
}
