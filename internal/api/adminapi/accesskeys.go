package adminapi

// AccessKey is a SigV4 credential. It answers POST access-keys.
type AccessKey struct {
	ID string `json:"id"`
	// Secret is returned once, at creation.
	Secret      string `json:"secret,omitempty"`
	Description string `json:"description,omitempty"`
	// Permissions holds any of read, write, erase, audit and admin. None implies another.
	Permissions []string `json:"permissions"`
	// DailyErasureQuota bounds new erasures per day. Zero means no quota.
	DailyErasureQuota uint64 `json:"daily_erasure_quota"`
}

// CreateAccessKeyRequest is the body of POST access-keys.
type CreateAccessKeyRequest struct {
	Description string   `json:"description,omitempty"`
	Permissions []string `json:"permissions"`
	// DailyErasureQuota is 100,000 if nil. Zero means no quota.
	DailyErasureQuota *uint64 `json:"daily_erasure_quota,omitempty"`
}

// AccessKeysResponse answers GET access-keys.
type AccessKeysResponse struct {
	AccessKeys []AccessKey `json:"access_keys"`
}
