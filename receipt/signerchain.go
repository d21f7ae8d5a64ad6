package receipt

// VerifySignerChain checks that a majority of the members before each link of chain,
// starting with the trusted ones, approved that link.
func (v *Verifier) VerifySignerChain(chain []Link) error { return v.verifyChain(chain) }
