package expiry

import (
	"cmp"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// GetUploadExpiry returns the expiry of a new multipart upload. It is a hint if a rule gives the time, and fixed otherwise.
func (r *Rules) GetUploadExpiry(upload *envelope.Record) storageapi.Expiry {
	initiated := time.UnixMilli(upload.ModifiedMillis)
	expiresAt, _ := r.findEarliest(upload, func(rule *Rule) int64 { return addDays(initiated.Unix(), rule.AbortUploadDays) })
	if expiresAt == 0 {
		return storageapi.Expiry{At: initiated.Add(r.UploadLifetime).Unix(), Source: storageapi.SourceFixed}
	}
	return r.newUploadHint(postponeTime(expiresAt, r.NotBefore))
}

func (r *Rules) newUploadHint(expiresAt int64) storageapi.Expiry {
	return storageapi.Expiry{At: expiresAt, IsHint: true, Source: r.Source, BucketGeneration: r.BucketGeneration, DefaultsGeneration: r.DefaultsGeneration}
}

// IsUploadHintVoid reports whether other rules gave the time in stored, the expiry of an upload or a part.
func (r *Rules) IsUploadHintVoid(stored *storageapi.Expiry) bool {
	return stored.IsHint && stored.At != 0 && !r.IsNamedBy(stored)
}

// evaluateUpload is Evaluate for an upload, a part or the record of a token. A change of the rules can only postpone
// an upload. A part has no name, so with a void hint it is never due, and the caller must evaluate its upload.
func (r *Rules) evaluateUpload(record *envelope.Record, kind envelope.Kind, stored *storageapi.Expiry) Schedule {
	hint := r.newUploadHint(stored.At)
	switch {
	case !stored.IsHint || stored.At == 0:
		hint = storageapi.Expiry{At: cmp.Or(stored.At, stored.NotBefore), Source: storageapi.SourceFixed}
	case r.IsNamedBy(stored):
	case kind == envelope.KindUpload:
		hint.At = max(hint.At, r.GetUploadExpiry(record).At)
	default:
		return Schedule{Expiry: *stored}
	}
	return Schedule{Expiry: hint, DueAt: hint.At}
}
