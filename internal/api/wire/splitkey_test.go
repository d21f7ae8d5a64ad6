package wire

import "testing"

func TestSplitAccessKeyNeedsItsWholeID(t *testing.T) {
	credential, stored := GenerateSplitAccessKey(PermissionAdmin)
	completed, isValid := stored.Complete(credential.ID)
	if !isValid || completed.Secret != credential.Secret || stored.Secret == credential.Secret || GetStoredAccessKeyID(credential.ID) != stored.ID {
		t.Fatalf("stored key %s does not complete to %s", stored.ID, credential.ID)
	}
	for _, id := range []string{stored.ID, credential.ID + "A", credential.ID[:len(credential.ID)-1]} {
		if _, isValid := stored.Complete(id); isValid {
			t.Errorf("ID %s completes the key", id)
		}
	}
}
