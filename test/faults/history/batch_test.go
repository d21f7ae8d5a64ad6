package history

import "testing"

func TestBatchIsOneStep(t *testing.T) {
	before := objects{"album/staged": {{etag: "photo"}}, "album/index": {{etag: "old"}}}
	steps := []Request{{Kind: Rename, Name: "album/photo", Source: "album/staged"}, {Kind: Put, Name: "album/index", ETag: "new", IfMatch: "old"}}
	newBatch := func(status Status) *Operation {
		return &Operation{Request: Request{Kind: Batch, Steps: steps}, Reply: Reply{Status: status}}
	}
	expected := objects{"album/photo": {{etag: "photo"}}, "album/index": {{etag: "new"}}}
	if isPossible, after := before.applyOperation(newBatch(OK)); !isPossible || !after.isEqual(expected) {
		t.Errorf("state after the batch = %v, %v, expected %v", isPossible, after, expected)
	}
	before["album/index"] = []version{{etag: "other"}}
	if isPossible, _ := before.applyOperation(newBatch(OK)); isPossible {
		t.Error("the model accepts a batch whose condition fails")
	}
	if isPossible, after := before.applyOperation(newBatch(PreconditionFailed)); !isPossible || !after.isEqual(before) {
		t.Errorf("state after a refused batch = %v, %v, expected %v", isPossible, after, before)
	}
}
