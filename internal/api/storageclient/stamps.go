package storageclient

// StoresStamps reports whether a commit may have storageapi.Stamps.
func (c *Client) StoresStamps() bool { return c.storesAttributes() }
