package adminapi

// ChangedUsersPage is one page of the feed of changed users.
type ChangedUsersPage struct {
	// Users holds user IDs, each once.
	Users []string `json:"users"`
	// Cursor continues the feed. Store it only after Users have been processed.
	Cursor string `json:"cursor"`
	// HasMore is false once the pages so far include the user of every change that preceded the request.
	HasMore bool `json:"has_more"`
}
