package adminapi

// DamageCheckRequest is the body of POST damage-checks.
type DamageCheckRequest struct {
	// Users holds at most MaxDamageCheckUsers. If it is empty, the step checks the next
	// page of all users, and Cursor is that of the previous response.
	Users  []string `json:"users,omitempty"`
	Cursor string   `json:"cursor,omitempty"`
}

// MaxDamageCheckUsers bounds the users of one step.
const MaxDamageCheckUsers = 1000

// DamagedObject is a version, multipart upload or part that cannot be read.
type DamagedObject struct {
	User string `json:"user"`
	// Key and VersionID are empty if they are damaged too, and for a part.
	Key       string `json:"key,omitempty"`
	VersionID string `json:"version_id,omitempty"`
	// ObjectID is the same for every record of one key.
	ObjectID string `json:"object_id"`
	// IsHeld marks a replaced version that is kept only for a legal hold.
	IsHeld bool `json:"held,omitempty"`
}

// UncheckedUser is a user about whom a check proved nothing.
type UncheckedUser struct {
	User  string `json:"user"`
	Error string `json:"error"`
}

// DamageReport is the result of one step, or of several.
type DamageReport struct {
	CheckedUserCount int             `json:"checked_user_count"`
	Damaged          []DamagedObject `json:"damaged"`
	Unchecked        []UncheckedUser `json:"unchecked"`
	// Cursor is empty after the last step.
	Cursor string `json:"cursor,omitempty"`
}

// Add includes the findings of other.
func (r *DamageReport) Add(other DamageReport) {
	r.CheckedUserCount += other.CheckedUserCount
	r.Damaged, r.Unchecked = append(r.Damaged, other.Damaged...), append(r.Unchecked, other.Unchecked...)
}

// DamageDeletion is the body and the response of POST damage-deletions.
type DamageDeletion struct {
	User string `json:"user"`
	// ObjectID is that of a DamagedObject.
	ObjectID string `json:"object_id"`
	// RecordCount is set in the response, to the number of deleted records.
	RecordCount int `json:"record_count,omitempty"`
}
