package userdata

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// TokenLifetime is how long storage keeps the record of an idempotency token.
const TokenLifetime = 24 * time.Hour

// DeriveTokenKey returns the key of the record that an idempotency token leaves. It has the form of part 0 of an upload
// that does not exist, because such a record is no version: no listing, change feed or test for an empty bucket sees it.
func (r *Request) DeriveTokenKey(token string) (key envelope.RecordKey, err error) {
	err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) error {
		key = envelope.RecordKey{Object: envelope.DeriveTokenID(userKey, token), Kind: envelope.KindPart}
		return nil
	})
	return key, err
}

// PutTokenRecord adds the record of a token to the transaction. Its ETag is fingerprint, and its body is response.
// chargedBytes of that count against the quota, like a part.
func (r *Request) PutTokenRecord(key envelope.RecordKey, fingerprint string, response []byte, chargedBytes int64) error {
	now := r.GetWriteTime()
	record := Record{Key: key, Expiry: storageapi.Expiry{At: now.Add(TokenLifetime).Unix(), Source: storageapi.SourceFixed}}
	record.ETag, record.Inline, record.ModifiedMillis, record.Size = fingerprint, response, now.UnixMilli(), chargedBytes
	return r.PutRecord(&record)
}

// TransactToken is Transact for a plan that stores only the token at key. That is no write of the client, so it ends no migration.
func (r *Request) TransactToken(key envelope.RecordKey, plan func(*Transaction) error) error {
	r.storesOnlyToken = true
	defer func() { r.storesOnlyToken = false }()
	return r.Transact(key.Object, plan)
}
