package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"slices"

	"github.com/harbornote/shredstore/receipt"
)

// The certificate of a replaced key node is valid for up to 30 more days. So the authority
// lists the signing keys of such nodes in every certificate that it issues, and a node
// refuses the members that its own certificate lists. Nodes obtain a certificate at each
// start, and no peer can forge the list.

var revokedKeysOID = asn1.ObjectIdentifier{2, 999, 2}

// ListRevokedKeys returns the signing keys of the former members that no longer vote.
func (m *Membership) ListRevokedKeys() []receipt.PublicKey {
	return slices.DeleteFunc(slices.Clone(m.RetiredKeys), func(signingKey receipt.PublicKey) bool {
		return slices.ContainsFunc(m.Members, func(member receipt.Member) bool { return member.PublicKey == signingKey })
	})
}

// SetRevokedKeys makes the holders of later certificates refuse the members with signingKeys.
func (a *Authority) SetRevokedKeys(signingKeys []receipt.PublicKey) { a.revokedKeys = signingKeys }

// CountRevokedKeys returns the number of members that the node's certificate lists as revoked.
func (t *Trust) CountRevokedKeys() int { return len(t.revokedSerialNumbers) }

func encodeRevokedKeys(signingKeys []receipt.PublicKey) []pkix.Extension {
	if len(signingKeys) == 0 {
		return nil
	}
	extension := pkix.Extension{Id: revokedKeysOID}
	for _, signingKey := range signingKeys {
		extension.Value = append(extension.Value, signingKey[:]...)
	}
	return []pkix.Extension{extension}
}

// findExtension returns the value of an extension of certificate, or nil.
func findExtension(certificate *x509.Certificate, id asn1.ObjectIdentifier) []byte {
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(id) {
			return extension.Value
		}
	}
	return nil
}

// adoptRevokedKeys takes the list in the node's verified certificate, unless it is no longer than the known one.
func (c *Credentials) adoptRevokedKeys(leaf *x509.Certificate) {
	var serialNumbers []string
	for signingKey := range slices.Chunk(findExtension(leaf, revokedKeysOID), len(receipt.PublicKey{})) {
		serialNumbers = append(serialNumbers, hex.EncodeToString(signingKey))
	}
	c.updateTrust(func(trust *Trust) bool {
		knownCount := trust.CountRevokedKeys()
		trust.revokedSerialNumbers = serialNumbers
		return len(serialNumbers) > knownCount
	})
}
