package receipt

// VerifyChain checks that each link of chain was approved by the members before
// it, starting with the trusted ones, and returns the members after the last link.
func (v *Verifier) VerifyChain(chain []Link) (MemberSet, error) {
	if err := v.verifyChain(chain); err != nil {
		return nil, err
	}
	members, _ := v.getChainEnd(chain)
	return members, nil
}
