// Package gateway_test checks S3 semantics across two gateways of a real cluster.
package gateway_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// bucketTest is one test's own bucket on a shared cluster.
type bucketTest struct {
	testing.TB
	cluster  *harness.Cluster
	bucket   *string
	gateways [2]harness.S3Client
}

func newBucketTest(t testing.TB, cluster *harness.Cluster) *bucketTest {
	test := &bucketTest{TB: t, cluster: cluster, bucket: new(strings.ToLower(rand.Text()))}
	for index := range test.gateways {
		test.gateways[index] = cluster.NewS3Client(index, func(options *s3.Options) {
			options.RetryMaxAttempts = 1
			options.DisableLogOutputChecksumValidationSkipped = true
		})
	}
	test.requireSuccess(test.gateways[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: test.bucket}))
	return test
}

func TestTwoGateways(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3})
	for name, test := range map[string]func(*bucketTest){
		"sizes and ranges":               testSizesAndRanges,
		"cached chunks":                  testCachedChunks,
		"conditional counter":            testConditionalCounter,
		"copy outlives erasure":          testCopyOutlivesErasure,
		"multipart":                      testMultipart,
		"listing of several pages":       testListingOfSeveralScanPages,
		"aborted upload":                 testAbortedUpload,
		"versions match model":           testVersionsMatchModel,
		"concurrent versions":            testConcurrentVersions,
		"delete bucket races put":        testDeleteBucketRacesPut,
		"delete bucket over quota":       testDeleteBucketOverQuota,
		"erasure aborts download":        testErasureAbortsDownload,
		"erasure aborts upload":          testErasureAbortsUpload,
		"unsigned requests":              testUnsignedRequestsSpareTheKeyService,
		"expiration":                     testExpirationWithoutVersioning,
		"versioned expiration":           testExpirationWithVersioning,
		"delete marker expiration":       testDeleteMarkerExpiration,
		"rule change races writes":       testRuleChangeRacesWrites,
		"listing races tag rule":         testListingRacesDeletionsUnderNewTagRule,
		"hold keeps expired object":      testHoldKeepsExpiredObject,
		"restore clears expiration":      testRestoreClearsExpiration,
		"restore keeps settings":         testRestoreKeepsSettings,
		"restore after wrong rule":       testRestoreAfterWrongRule,
		"suspended expiration":           testExpirationWithVersioningSuspended,
		"marker stays for older version": testMarkerStaysUntilOlderVersionExpires,
		"rule change of many objects":    testRuleChangeOfManyObjects,
		"invalid admin input":            testInvalidAdminInput,
		"refused deletion keeps uploads": testRefusedDeleteBucketKeepsUploads,
		"self-copy races put":            testSelfCopyRevertsNoWrite,
		"undeleted version":              testUndeletedVersionKeepsItsDay,
		"export omits expired version":   testSuspendedExportOmitsExpiredVersion,
		"misaddressed operation":         testMisaddressedOperationIsRefused,
		"write drops no condition":       testWriteDropsNoCondition,
		"signed range":                   testIfRangeKeepsSignedRange,
		"plus in copy source":            testCopySourceReadsPlusAsSpace,
		"late completion retry":          testCompletionRetryAfterNewerVersion,
		"overlapping completions":        testOverlappingConditionalCompletions,
		"replaced empty part":            testCompletionRacesReplacedEmptyPart,
		"page after null version":        testListingContinuesAfterNullVersion,
		"feed describes objects":         testFeedDescribesObjectsAsHeadDoes,
		"feed skips no change":           testFeedSkipsNoChangeBetweenPages,
		"feed refuses bad parameters":    testFeedRefusesBadParameters,
		"several prefixes":               testEachPrefixHasItsOwnActions,
		"feed with temporary keys":       testFeedStaysWithinTemporaryCredentials,
		"batch is atomic":                testBatchAppliesAllOrNothing,
		"batch gets multipart object":    testBatchGetsSmallMultipartObject,
		"batch applies once":             testConcurrentAttemptsOfABatchApplyOnce,
		"batch reads one snapshot":       testBatchOfGetsReadsOneSnapshot,
		"batch refuses bad input":        testBatchRefusesBadInput,
		"batch of largest operations":    testBatchOfLargestOperations,
		"batch with limited keys":        testBatchStaysWithinItsCredentials,
		"rename":                         testRenameObject,
		"KMS ends with the receipt":      testKMSMessagesEndWithTheReceipt,
		"KMS refuses bad input":          testKMSRefusesBadInput,
		"KMS permission and signature":   testKMSAdmitsOnlyItsPermissionAndSignature,
		"feed until the erasure":         testClientFollowsChangesUntilTheErasure,
		"suspension ends in erasure":     testSuspendedUserIsNeverCreated,
	} {
		t.Run(name, func(t *testing.T) { test(newBucketTest(t, cluster)) })
	}
}

func (t *bucketTest) requireSuccess(_ any, err error) {
	t.Helper()
	harness.RequireNoError(t, err)
}

func (t *bucketTest) requireErrorCode(err error, expected string) {
	t.Helper()
	if harness.GetErrorCode(err) != expected {
		t.Fatalf("error = %v, expected code %s", err, expected)
	}
}

func (t *bucketTest) requireBody(gatewayIndex int, input s3.GetObjectInput, expected []byte) {
	t.Helper()
	input.Bucket = t.bucket
	output, err := t.gateways[gatewayIndex].GetObject(t.Context(), &input)
	harness.RequireNoError(t, err)
	defer output.Body.Close()
	if actual, err := io.ReadAll(output.Body); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s: read %d bytes with error %v, expected the %d bytes written", *input.Key, len(actual), err, len(expected))
	}
}

func (t *bucketTest) eraseUser() {
	t.Helper()
	t.requireSuccess(t.cluster.Client.RequestErasures(t.Context(), *t.bucket))
	t.requireSuccess(t.cluster.Client.WaitForReceipt(t.Context(), *t.bucket))
}

func generateBody(size int) []byte {
	body := make([]byte, size)
	rand.Read(body)
	return body
}
