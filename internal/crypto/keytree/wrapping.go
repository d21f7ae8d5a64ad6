package keytree

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// binding builds the additional data that ties a wrapped key to its cluster and
// nodeIndex. Each result is valid until the next call.
type binding []byte

func newBinding(cluster wire.ClusterID) binding {
	return append(make(binding, 0, len(cluster)+1+subjectBytes), cluster[:]...)
}

func (b binding) bindNode(nodeIndex NodeIndex) []byte { return appendPageKey(b, nodeIndex) }

func (b binding) bindUser(subject wire.Subject) []byte { return appendUserKey(b, subject) }

func (b binding) bindSubjectKey() []byte { return append(b, rootPrefix) }

func wrapKey(parent, child keymem.Key, additionalData []byte) keymem.WrappedKey {
	cipher := parent.NewCipher()
	defer cipher.Destroy()
	return cipher.Wrap(child, keymem.GenerateNonce(), additionalData)
}

func unwrapKey(parent keymem.Key, wrapped keymem.WrappedKey, additionalData []byte) (keymem.Key, error) {
	cipher := parent.NewCipher()
	defer cipher.Destroy()
	return cipher.Unwrap(wrapped, additionalData)
}
