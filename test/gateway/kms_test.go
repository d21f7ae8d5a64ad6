package gateway_test

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func (t *bucketTest) newKMSClient(gatewayIndex int, key aws.Credentials) *kms.Client {
	return kms.New(kms.Options{
		BaseEndpoint: &t.cluster.ListEndpoints()[gatewayIndex], Region: client.DefaultRegion, RetryMaxAttempts: 1,
		Credentials: credentials.StaticCredentialsProvider{Value: key},
	})
}

func (t *bucketTest) createKey(permissions ...string) aws.Credentials {
	key := testutil.RequireValue(t.cluster.Client.CreateAccessKey(t.Context(), client.CreateAccessKeyRequest{Permissions: permissions}))
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

func getError(_ any, err error) error { return err }

func testKMSMessagesEndWithTheReceipt(t *bucketTest) {
	ctx, key, alias := t.Context(), t.createKey("crypto"), new("alias/"+*t.bucket)
	writer, reader, encryptionContext := t.newKMSClient(0, key), t.newKMSClient(1, key), map[string]string{"table": "captions", "Table": "żółw"}
	plaintext := generateBody(4096)
	encryptInput := &kms.EncryptInput{KeyId: alias, Plaintext: plaintext, EncryptionContext: encryptionContext}
	encrypted, repeated := testutil.RequireValue(writer.Encrypt(ctx, encryptInput)), testutil.RequireValue(writer.Encrypt(ctx, encryptInput))
	if bytes.Equal(encrypted.CiphertextBlob[17:49], repeated.CiphertextBlob[17:49]) || bytes.Contains(encrypted.CiphertextBlob, []byte(*t.bucket)) {
		t.Error("two ciphertexts of one message are equal, or hold the user ID")
	}
	dataKeyInput := &kms.GenerateDataKeyInput{KeyId: alias, KeySpec: types.DataKeySpecAes256, EncryptionContext: encryptionContext}
	dataKey := testutil.RequireValue(writer.GenerateDataKey(ctx, dataKeyInput))
	if len(dataKey.Plaintext) != 32 || bytes.Equal(dataKey.Plaintext, testutil.RequireValue(writer.GenerateDataKey(ctx, dataKeyInput)).Plaintext) {
		t.Errorf("the data key has %d bytes, expected 32 new ones", len(dataKey.Plaintext))
	}
	decryptInput := &kms.DecryptInput{KeyId: new("arn:aws:kms:eu-west-1:123456789012:" + *alias), EncryptionContext: encryptionContext}
	for ciphertext, expected := range map[string][]byte{string(encrypted.CiphertextBlob): plaintext, string(dataKey.CiphertextBlob): dataKey.Plaintext} {
		decryptInput.CiphertextBlob = []byte(ciphertext)
		fromSDK := testutil.RequireValue(reader.Decrypt(ctx, decryptInput)).Plaintext
		fromClient := testutil.RequireValue(t.cluster.Client.Decrypt(ctx, *t.bucket, decryptInput.CiphertextBlob, encryptionContext))
		if !bytes.Equal(fromSDK, expected) || !bytes.Equal(fromClient, expected) {
			t.Errorf("decrypted %d and %d bytes, which differ from the %d expected", len(fromSDK), len(fromClient), len(expected))
		}
	}

	testutil.RequireValue(t.cluster.Client.ScheduleErasures(ctx, client.ErasuresRequest{Users: []string{*t.bucket}, Delay: time.Hour, Suspend: true}))
	for _, gateway := range []*kms.Client{writer, reader} {
		t.requireErrorCode(getError(gateway.Decrypt(ctx, decryptInput)), "KMSInvalidStateException")
	}
	t.cluster.EraseUsers(*t.bucket)
	for _, err := range []error{
		getError(writer.Encrypt(ctx, encryptInput)), getError(writer.GenerateDataKey(ctx, dataKeyInput)),
		getError(writer.Decrypt(ctx, decryptInput)), getError(reader.Decrypt(ctx, decryptInput)),
	} {
		if _, isNotFound := errors.AsType[*types.NotFoundException](err); !isNotFound {
			t.Errorf("error after the receipt = %v, expected NotFoundException", err)
		}
	}
}

func testKMSRefusesBadInput(t *bucketTest) {
	ctx, api, alias := t.Context(), t.cluster.Client, new("alias/"+*t.bucket)
	gateway, encryptionContext := t.newKMSClient(0, t.getAdminKey()), map[string]string{"ab": "c"}
	_, ciphertext, err := api.GenerateDataKey(ctx, *t.bucket, 1024, encryptionContext)
	harness.RequireNoError(t, err)
	altered := bytes.Clone(ciphertext)
	altered[0]++
	for description, err := range map[string]error{
		"another user":    getError(api.Decrypt(ctx, *newBucketTest(t.TB, t.cluster).bucket, ciphertext, encryptionContext)),
		"no context":      getError(api.Decrypt(ctx, *t.bucket, ciphertext, nil)),
		"another context": getError(api.Decrypt(ctx, *t.bucket, ciphertext, map[string]string{"a": "bc"})),
		"altered":         getError(api.Decrypt(ctx, *t.bucket, altered, encryptionContext)),
		"truncated":       getError(api.Decrypt(ctx, *t.bucket, ciphertext[:5], encryptionContext)),
	} {
		if !errors.Is(err, client.ErrInvalidCiphertext) {
			t.Errorf("%s: error = %v, expected ErrInvalidCiphertext", description, err)
		}
	}
	for expectedCode, errs := range map[string][]error{
		"ValidationException": {
			getError(gateway.Decrypt(ctx, &kms.DecryptInput{CiphertextBlob: ciphertext})),
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: alias, Plaintext: []byte{}})),
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: alias, Plaintext: make([]byte, 4097)})),
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: alias, Plaintext: altered, EncryptionAlgorithm: types.EncryptionAlgorithmSpecSm2pke})),
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: alias, Plaintext: altered, EncryptionContext: map[string]string{"file": "a\xff"}})),
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: alias, Plaintext: altered, EncryptionContext: map[string]string{"a\xfe": "file"}})),
			getError(gateway.GenerateDataKey(ctx, &kms.GenerateDataKeyInput{KeyId: alias})),
			getError(gateway.GenerateDataKey(ctx, &kms.GenerateDataKeyInput{KeyId: alias, NumberOfBytes: new(int32(-1))})),
			getError(gateway.GenerateDataKey(ctx, &kms.GenerateDataKeyInput{KeyId: alias, NumberOfBytes: new(int32(16)), KeySpec: types.DataKeySpecAes128})),
		},
		"NotFoundException": {
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: new("alias/absent-user"), Plaintext: altered})),
			getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: t.bucket, Plaintext: altered})),
		},
		"DryRunOperationException": {getError(gateway.Encrypt(ctx, &kms.EncryptInput{KeyId: alias, Plaintext: altered, DryRun: new(true)}))},
		"UnsupportedOperationException": {
			getError(gateway.ListKeys(ctx, &kms.ListKeysInput{})),
			getError(gateway.Decrypt(ctx, &kms.DecryptInput{KeyId: alias, CiphertextBlob: ciphertext, Recipient: &types.RecipientInfo{}})),
		},
	} {
		for _, err := range errs {
			t.requireErrorCode(err, expectedCode)
		}
	}
}

func testKMSAdmitsOnlyItsPermissionAndSignature(t *bucketTest) {
	ctx, input := t.Context(), &kms.EncryptInput{KeyId: new("alias/" + *t.bucket), Plaintext: []byte("caption")}
	wrongSecret := t.getAdminKey()
	wrongSecret.SecretAccessKey += "X"
	for key, expectedCode := range map[aws.Credentials]string{
		t.createKey("read", "write", "erase", "hold", "audit", "admin"): "AccessDeniedException", t.assumePolicy(`"s3:*"`): "AccessDeniedException",
		wrongSecret: "InvalidSignatureException", {AccessKeyID: "SKUNKNOWN", SecretAccessKey: "secret"}: "UnrecognizedClientException",
	} {
		t.requireErrorCode(getError(t.newKMSClient(0, key).Encrypt(ctx, input)), expectedCode)
	}
	body := `{"KeyId": "alias/` + *t.bucket + `", "Plaintext": "YQ=="}`
	for _, call := range []struct {
		service, target string
		isPresigned     bool
		expectedStatus  int
	}{
		{"kms", "/", false, http.StatusOK}, {"s3", "/", false, http.StatusBadRequest}, {"kms", "/?X-Amz-Expires=60", true, http.StatusBadRequest},
		{"kms", "/" + *t.bucket + "/note?uploads", false, http.StatusBadRequest},
	} {
		request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, t.cluster.ListEndpoints()[0]+call.target, strings.NewReader(body)))
		request.Header.Set("X-Amz-Target", "TrentService.Encrypt")
		if call.isPresigned {
			keepHeaders := func(options *v4.SignerOptions) { options.DisableHeaderHoisting = true }
			signed, _, err := v4.NewSigner().PresignHTTP(ctx, t.getAdminKey(), request, sigv4.UnsignedPayload, call.service, client.DefaultRegion, time.Now(), keepHeaders)
			harness.RequireNoError(t, err)
			request.URL = testutil.RequireValue(request.URL.Parse(signed))
		} else {
			harness.RequireNoError(t, v4.NewSigner().SignHTTP(ctx, t.getAdminKey(), request, sigv4.HashPayload([]byte(body)), call.service, client.DefaultRegion, time.Now()))
		}
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		if harness.RequireNoError(t, response.Body.Close()); response.StatusCode != call.expectedStatus {
			t.Errorf("%+v: status = %d", call, response.StatusCode)
		}
	}
}
