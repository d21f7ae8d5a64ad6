package manifests

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/test/harness"
)

func TestDeletionWaitsForADownloadAndFollowsEveryOtherEnd(t *testing.T) {
	const videoChunkCount = 40
	f, video := newFixture(t).start("halina", "marek"), generateBody("video", videoChunkCount<<20)
	f.put("halina", "video", video)
	for _, userID := range []string{"halina", "marek"} {
		f.put(userID, "photo", generateBody("photo", 2<<20))
	}
	download, err := f.s3.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String("halina"), Key: aws.String("video")})
	harness.RequireNoError(t, err)
	defer download.Body.Close()
	body := make([]byte, len(video))
	_, err = io.ReadFull(download.Body, body[:1<<20])
	harness.RequireNoError(t, err)

	f.deleteObject("halina", "video")
	f.put("halina", "photo", []byte("a note in its place"))
	f.EraseUsers("marek")
	// A client that disconnects in the middle of its upload.
	_, err = f.s3.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: aws.String("halina"), Key: aws.String("unfinished"), ContentLength: aws.Int64(8 << 20),
		Body: io.MultiReader(bytes.NewReader(video[:4<<20]), iotest.ErrReader(io.ErrClosedPipe)),
	}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware), func(options *s3.Options) {
		options.RequestChecksumCalculation, options.RetryMaxAttempts = aws.RequestChecksumCalculationWhenRequired, 1
	})
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("the unfinished upload ended with %v", err)
	}
	// The photo died after the video, so by now only the download keeps the video.
	f.waitForChunks(videoChunkCount)
	if _, err = io.ReadFull(download.Body, body[1<<20:]); err != nil || !bytes.Equal(body, video) {
		t.Fatalf("the download has wrong bytes, error = %v", err)
	}
	f.waitForChunks(0)
}
