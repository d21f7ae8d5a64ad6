package s3api

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

const (
	// kmsOperationPrefix starts the name of each KMS operation in metrics and traces.
	kmsOperationPrefix = "KMS"
	kmsTargetPrefix    = "TrentService."
	kmsContentType     = "application/x-amz-json-1.1"
	kmsAlgorithm       = "SYMMETRIC_DEFAULT"

	// These are the limits of AWS KMS.
	maxKMSPlaintextBytes, maxKMSCiphertextBytes, maxDataKeyBytes = 4096, 6144, 1024
)

var (
	errKMSValidation = model.NewError(http.StatusBadRequest, "ValidationException", "A parameter is invalid.")
	errKMSNotFound   = model.NewError(http.StatusBadRequest, "NotFoundException", "The user does not exist.")
	errKMSDryRun     = model.NewError(http.StatusBadRequest, "DryRunOperationException", "The request would have succeeded, but DryRun is set.")
	errKMSOperation  = model.NewError(http.StatusBadRequest, "UnsupportedOperationException", "The only supported KMS actions are Encrypt, Decrypt and GenerateDataKey.")

	kmsAliasPattern = regexp.MustCompile(`^(?:arn:aws[a-z-]*:kms:[a-z0-9-]*:[0-9]*:)?alias/(.*)$`)
)

// kmsOperations maps the name of each operation to the function that returns the fields of its response.
var kmsOperations = map[string]func(*exchange, *kmsRequest) (kmsResponse, error){
	"Encrypt": (*exchange).encryptMessage, "Decrypt": (*exchange).decryptMessage, "GenerateDataKey": (*exchange).generateDataKey,
}

// kmsRequest has the parameters of all operations.
type kmsRequest struct {
	KeyID                        string `json:"KeyId"`
	Plaintext, CiphertextBlob    []byte
	EncryptionContext            map[string]string
	EncryptionAlgorithm, KeySpec string
	NumberOfBytes                *int
	DryRun                       bool
	// Recipient is refused, because its caller expects no plaintext in the response.
	Recipient *struct{}
}

type kmsResponse struct{ plaintext, ciphertext []byte }

func (x *exchange) isKMSRequest() bool {
	return x.Path == "/" && !x.IsVirtualHosted && x.HTTP.Method == http.MethodPost && strings.HasPrefix(x.GetHeader("x-amz-target"), kmsTargetPrefix)
}

func (x *exchange) isKMSOperation() bool {
	return strings.HasPrefix(x.operationName, kmsOperationPrefix)
}

func (x *exchange) serveKMS() error {
	action := strings.TrimPrefix(x.GetHeader("x-amz-target"), kmsTargetPrefix)
	serve := kmsOperations[action]
	if x.operationName = kmsOperationPrefix; serve != nil {
		x.operationName += action
	}
	if x.HTTP.ContentLength < 0 || x.HTTP.ContentLength > maxBufferedBytes {
		return errKMSValidation.WithMessage("A KMS request needs a Content-Length of at most %d.", maxBufferedBytes)
	}
	if err := x.authenticateKMS(); err != nil {
		return err
	} else if serve == nil {
		return errKMSOperation
	}
	if err := x.checkCPUGate(); err != nil {
		return err
	}
	request, err := x.readKMSRequest()
	if err != nil {
		return err
	}
	if err := x.enterQueue(x.handler.requests); err != nil {
		return err
	}
	x.Stages.EndStage(stages.Queue)
	response, err := serve(x, request)
	if x.leaveQueue(); err != nil {
		return err
	} else if request.DryRun {
		return errKMSDryRun
	}
	x.writeKMSResponse(request.KeyID, response)
	return nil
}

func (x *exchange) authenticateKMS() error {
	if err := x.authenticatePermanentKey(); err != nil {
		return err
	}
	if x.Authorization.Presigned {
		return model.ErrAccessDenied.WithMessage("A KMS request must not be presigned, because a URL does not sign the body.")
	}
	return x.RequirePermission(wire.PermissionCrypto)
}

// readKMSRequest checks the parameters that all operations share, and sets x.Bucket.
func (x *exchange) readKMSRequest() (*kmsRequest, error) {
	body, err := x.readDocument()
	if err != nil {
		return nil, err
	}
	request := new(kmsRequest)
	// The collector zeroes the encryption context. Both byte slices come to hold plaintext, and are zeroed with the request.
	keymem.Protect(func() { err = json.Unmarshal(body, request) })
	x.HTTP.Arena.Adopt(request.Plaintext)
	x.HTTP.Arena.Adopt(request.CiphertextBlob)
	alias := kmsAliasPattern.FindStringSubmatch(request.KeyID)
	switch {
	case err != nil:
		return nil, errKMSValidation.WithMessage("The body is not the JSON of a KMS request: %v.", err)
	case request.KeyID == "":
		return nil, errKMSValidation.WithMessage("KeyId is required, also by Decrypt, because a ciphertext does not name its user. Set it to alias/USER.")
	case alias == nil || !validation.IsValidBucketName(alias[1]):
		return nil, errKMSNotFound.WithMessage("KeyId is %.100q, expected alias/ and a user ID.", request.KeyID)
	case cmp.Or(request.EncryptionAlgorithm, kmsAlgorithm) != kmsAlgorithm:
		return nil, errKMSValidation.WithMessage("EncryptionAlgorithm is %.64q, expected %s.", request.EncryptionAlgorithm, kmsAlgorithm)
	case hasReplacementCharacter(request.EncryptionContext):
		return nil, errKMSValidation.WithMessage("EncryptionContext has invalid UTF-8, an unpaired surrogate or U+FFFD, expected Unicode text.")
	case request.Recipient != nil:
		return nil, errKMSOperation.WithMessage("The parameter Recipient is not supported.")
	}
	x.Bucket = alias[1]
	return request, nil
}

// hasReplacementCharacter reports whether a name or value has U+FFFD. encoding/json puts it in place of
// every invalid sequence, so different contexts would be equal after decoding.
func hasReplacementCharacter(encryptionContext map[string]string) bool {
	for name, value := range encryptionContext {
		if strings.ContainsRune(name, utf8.RuneError) || strings.ContainsRune(value, utf8.RuneError) {
			return true
		}
	}
	return false
}

func checkKMSLength(name string, length, maxLength int) error {
	if length < 1 || length > maxLength {
		return errKMSValidation.WithMessage("%s is %d bytes, expected 1 to %d.", name, length, maxLength)
	}
	return nil
}

func (x *exchange) newMessageInput(request *kmsRequest, content []byte) model.MessageInput {
	return model.MessageInput{Bucket: x.Bucket, Content: content, EncryptionContext: request.EncryptionContext, Stages: &x.Stages}
}

func (x *exchange) encryptMessage(request *kmsRequest) (response kmsResponse, err error) {
	if err = checkKMSLength("Plaintext", len(request.Plaintext), maxKMSPlaintextBytes); err == nil {
		response.ciphertext, err = x.backend.EncryptMessage(x.Context, x.newMessageInput(request, request.Plaintext))
	}
	return response, err
}

func (x *exchange) decryptMessage(request *kmsRequest) (response kmsResponse, err error) {
	if err = checkKMSLength("CiphertextBlob", len(request.CiphertextBlob), maxKMSCiphertextBytes); err == nil {
		response.plaintext, err = x.backend.DecryptMessage(x.Context, x.newMessageInput(request, request.CiphertextBlob))
	}
	return response, err
}

func (x *exchange) generateDataKey(request *kmsRequest) (response kmsResponse, err error) {
	keyBytes, isKnownSpec := map[string]int{"AES_128": 16, "AES_256": 32}[request.KeySpec]
	if request.NumberOfBytes != nil && request.KeySpec == "" {
		keyBytes = *request.NumberOfBytes
	} else if request.NumberOfBytes != nil || !isKnownSpec {
		return response, errKMSValidation.WithMessage("GenerateDataKey needs either NumberOfBytes, or a KeySpec of AES_128 or AES_256.")
	}
	if err := checkKMSLength("NumberOfBytes", keyBytes, maxDataKeyBytes); err != nil {
		return response, err
	}
	response.plaintext = x.HTTP.Arena.Reserve(keyBytes)[:keyBytes]
	rand.Read(response.plaintext)
	response.ciphertext, err = x.backend.EncryptMessage(x.Context, x.newMessageInput(request, response.plaintext))
	return response, err
}

// writeKMSResponse writes straight to the body, which is zeroed. keyID has matched kmsAliasPattern, so it needs no escapes.
func (x *exchange) writeKMSResponse(keyID string, response kmsResponse) {
	const syntaxBytes = 128
	encoding := base64.StdEncoding
	body := httpserver.GrowBody(x.response.Body, syntaxBytes+len(keyID)+encoding.EncodedLen(len(response.plaintext))+encoding.EncodedLen(len(response.ciphertext)))
	body = append(append(body, `{"KeyId":"`...), keyID...)
	if response.plaintext != nil {
		body = encoding.AppendEncode(append(body, `","Plaintext":"`...), response.plaintext)
	}
	if response.ciphertext != nil {
		body = encoding.AppendEncode(append(body, `","CiphertextBlob":"`...), response.ciphertext)
	}
	body = append(body, `","EncryptionAlgorithm":"`+kmsAlgorithm+`"}`...)
	x.response.Body = body
	x.addKMSHeaders()
}

func (x *exchange) addKMSHeaders() {
	x.response.AddHeader("Content-Type", kmsContentType)
	x.response.AddHeader("Cache-Control", "no-store")
	x.response.AddHeader("x-amzn-RequestId", x.requestID)
}

// kmsErrorCodes maps the codes of S3 to those of KMS.
var kmsErrorCodes = map[string]string{
	model.ErrUserErased.Code: errKMSNotFound.Code, model.ErrNoSuchBucket.Code: errKMSNotFound.Code,
	model.ErrUserSuspended.Code: "KMSInvalidStateException", model.ErrAccessDenied.Code: "AccessDeniedException",
	model.ErrInvalidAccessKey.Code: "UnrecognizedClientException", "SignatureDoesNotMatch": "InvalidSignatureException",
	"AuthorizationHeaderMalformed": "IncompleteSignatureException", model.ErrSlowDown.Code: "ThrottlingException",
	model.ErrUnavailable.Code: "DependencyTimeoutException", model.ErrInternal.Code: "KMSInternalException",
}

// writeKMSError answers every fault of the client with 400, as KMS does.
func (x *exchange) writeKMSError(failure *model.Error) {
	if x.response.Status = failure.Status; failure.Status < http.StatusInternalServerError {
		x.response.Status = http.StatusBadRequest
	}
	code := cmp.Or(kmsErrorCodes[failure.Code], failure.Code)
	document, _ := json.Marshal(map[string]string{"__type": code, "code": code, "message": failure.Message}) // Encoding strings cannot fail.
	x.response.Body = append(x.response.Body, document...)
	x.addKMSHeaders()
}
