package sigv4

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// The credential and the signatures are those of the examples in the Amazon S3
// API reference, "Authenticating Requests (AWS Signature Version 4)".
const (
	exampleAccessKeyID = "AKIAIOSFODNN7EXAMPLE"
	exampleSecret      = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	exampleScope       = "20130524/us-east-1/s3/aws4_request"
	exampleTimestamp   = "20130524T000000Z"
	exampleSignature   = "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"
	exampleHeader      = algorithm + " Credential=" + exampleAccessKeyID + "/" + exampleScope +
		",SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,Signature=" + exampleSignature
)

var (
	exampleTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)
	exampleHost = Field{"host", "examplebucket.s3.amazonaws.com"}
)

func makeHeaderExample(authorization, timestamp string) Message {
	return Message{Method: "GET", Path: "/test.txt", PayloadHash: EmptyPayloadHash, Headers: []Field{
		exampleHost, {"authorization", authorization}, {"range", "bytes=0-9"}, {"x-amz-content-sha256", EmptyPayloadHash}, {"x-amz-date", timestamp},
	}}
}

// makePresignedExample sets the given parameters in the example.
func makePresignedExample(replacements ...Field) Message {
	query := []Field{
		{"X-Amz-Algorithm", algorithm},
		{"X-Amz-Credential", exampleAccessKeyID + "/" + exampleScope},
		{"X-Amz-Date", exampleTimestamp},
		{"X-Amz-Expires", "86400"},
		{"X-Amz-SignedHeaders", "host"},
		{"X-Amz-Signature", "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"},
	}
	for _, replacement := range replacements {
		query = append(slices.DeleteFunc(query, func(field Field) bool { return field.Name == replacement.Name }), replacement)
	}
	return Message{Method: "GET", Path: "/test.txt", Query: query, Headers: []Field{exampleHost}, PayloadHash: UnsignedPayload}
}

var sharedVerifier Verifier

func verifyMessage(message Message, secret string, now time.Time) error {
	authorization, err := ParseAuthorization(message.Headers, message.Query, now)
	if err != nil {
		return err
	}
	return sharedVerifier.Verify(&authorization, secret, message)
}

func TestVerify(t *testing.T) {
	replaceInHeader := func(old, replacement string) Message {
		return makeHeaderExample(strings.Replace(exampleHeader, old, replacement, 1), exampleTimestamp)
	}
	for _, test := range []struct {
		name     string
		message  Message
		age      time.Duration
		expected error
	}{
		{"header", replaceInHeader("", ""), 14 * time.Minute, nil},
		{"header with spaces", replaceInHeader(",", ", "), -14 * time.Minute, nil},
		{"old header", replaceInHeader("", ""), 16 * time.Minute, ErrClockSkew},
		{"other region", replaceInHeader("us-east-1", "us-east-2"), 0, ErrSignatureMismatch},
		{"other service", replaceInHeader("/s3/", "/iam/"), 0, ErrMalformedHeader},
		{"service changed to STS", replaceInHeader("/s3/", "/sts/"), 0, ErrSignatureMismatch},
		{"other scope date", replaceInHeader("20130524", "20130523"), 0, ErrMalformedHeader},
		{"other algorithm", replaceInHeader("HMAC", "ECDSA-P256"), 0, ErrUnsupportedAlgorithm},
		{"repeated signed header", replaceInHeader("host;", "host;host;"), 0, ErrMalformedHeader},
		{"unsigned host", replaceInHeader("host;", ""), 0, ErrUnsignedHeader},
		{"short signature", replaceInHeader("db41", ""), 0, ErrSignatureMismatch},
		{"long signature", replaceInHeader("db41", "db4100"), 0, ErrSignatureMismatch},
		{"no date", makeHeaderExample(exampleHeader, ""), 0, ErrMissingDate},
		{"no signature", Message{}, 0, ErrUnsigned},
		{"presigned", makePresignedExample(), 24 * time.Hour, nil},
		{"expired", makePresignedExample(), 24*time.Hour + time.Second, ErrExpired},
		{"not yet valid", makePresignedExample(), -time.Hour, ErrClockSkew},
		{"extended expiry", makePresignedExample(Field{"X-Amz-Expires", "86401"}), 0, ErrSignatureMismatch},
		{"expiry over a week", makePresignedExample(Field{"X-Amz-Expires", "604801"}), 0, ErrMalformedQuery},
	} {
		if err := verifyMessage(test.message, exampleSecret, exampleTime.Add(test.age)); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", test.name, err, test.expected)
		}
	}
	if err := verifyMessage(makePresignedExample(), "rotated secret", exampleTime); !errors.Is(err, ErrSignatureMismatch) {
		t.Errorf("with the key of another secret cached: error = %v, expected %v", err, ErrSignatureMismatch)
	}
}

func FuzzVerifyHeader(f *testing.F) {
	f.Add(exampleHeader, exampleTimestamp)
	f.Fuzz(func(t *testing.T, header, timestamp string) {
		err := verifyMessage(makeHeaderExample(header, timestamp), exampleSecret, exampleTime)
		if err == nil && (timestamp != exampleTimestamp || !strings.Contains(header, exampleScope) || !strings.Contains(strings.ToLower(header), exampleSignature)) {
			t.Errorf("accepted header %q at %q", header, timestamp)
		}
	})
}

func FuzzVerifyPresigned(f *testing.F) {
	original := makePresignedExample().Query
	for _, parameter := range original {
		f.Add(parameter.Name, parameter.Value)
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		err := verifyMessage(makePresignedExample(Field{name, value}), exampleSecret, exampleTime)
		if name == signatureParameter {
			value = strings.ToLower(value)
		}
		if isUnchanged := slices.Contains(original, Field{name, value}); (err == nil) != isUnchanged {
			t.Errorf("%s=%q: error = %v, isUnchanged = %t", name, value, err, isUnchanged)
		}
	})
}

// FuzzSignerAgreesWithSDK compares both signing methods with the AWS SDK's.
func FuzzSignerAgreesWithSDK(f *testing.F) {
	f.Add("a b+c/../ż//%2F?#*'~", "a/b c+&=;")
	signer := NewSigner(exampleAccessKeyID, exampleSecret, "eu-west-1")
	reference := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	f.Fuzz(func(t *testing.T, key, prefix string) {
		head := signer.AppendRequestHead(nil, Request{
			Method: "GET", Host: "gateway:9000", Path: "/user/" + key, Query: []Field{{"uploads", ""}, {"prefix", prefix}}, PayloadHash: EmptyPayloadHash,
		}, exampleTime)
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(append(head, "\r\n"...))))
		if err != nil {
			t.Fatal(err)
		}
		compareWithSDK := func(method string) {
			actual := request.Header.Get("Authorization")
			credentials := aws.Credentials{AccessKeyID: exampleAccessKeyID, SecretAccessKey: exampleSecret}
			err := reference.SignHTTP(t.Context(), credentials, request, EmptyPayloadHash, "s3", "eu-west-1", exampleTime)
			if expected := request.Header.Get("Authorization"); err != nil || actual != expected {
				t.Errorf("%s: Authorization = %s, expected %s (%v)", method, actual, expected, err)
			}
		}
		compareWithSDK("AppendRequestHead")
		request.Header["X-Amz-Meta-Note"] = []string{"  two   spaces ", "second"}
		signer.SignHTTP(request, EmptyPayloadHash, exampleTime)
		compareWithSDK("SignHTTP")
	})
}

func BenchmarkAppendRequestHead(b *testing.B) {
	signer := NewSigner(exampleAccessKeyID, exampleSecret, "us-east-1")
	request := Request{Method: "PUT", Host: "127.0.0.1:9000", Path: "/user-123456/notes/17", PayloadHash: EmptyPayloadHash}
	var head []byte
	b.ReportAllocs()
	for b.Loop() {
		head = signer.AppendRequestHead(head[:0], request, exampleTime)
	}
}
