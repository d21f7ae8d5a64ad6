package model

import "testing"

func TestNotesDoNotDependOnThePhotoSize(t *testing.T) {
	config := ValuesConfig{DataSet: "shared", NoteSizes: Sizes{MinBytes: 100, MaxBytes: 100}, ShardCount: 1}
	preloaded := NewValues(config).AppendValue(nil, Object{Class: Note}, 1)
	config.PhotoSizes = Sizes{MinBytes: 1 << 20, MaxBytes: 1 << 20}
	if !NewValues(config).IsFromEarlierRun(Object{Class: Note}, preloaded) {
		t.Error("a run with other photo sizes rejects a preloaded note")
	}
}
