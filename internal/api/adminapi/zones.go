package adminapi

// PreferredZoneRequest is the body of POST preferred-zone.
type PreferredZoneRequest struct {
	// Zone is required. The empty string removes the preference.
	Zone *string `json:"preferred_zone"`
}
