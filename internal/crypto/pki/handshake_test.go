package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
)

// newGenerations returns generation 0 and count successors, whose keys depend on branch.
func newGenerations(rootAuthority *Authority, branch byte, count int) (generations []*Authority, chain AuthorityChain) {
	generations, chain = []*Authority{rootAuthority}, AuthorityChain{rootAuthority.Certificate()}
	for generation := 1; generation <= count; generation++ {
		seed := bytes.Repeat([]byte{branch, byte(generation)}, ed25519.SeedSize/2)
		chain = append(chain, testutil.RequireValue(generations[generation-1].CertifySuccessor(generation, seed)))
		generations = append(generations, testutil.RequireValue(OpenAuthority(chain[generation], seed)))
	}
	return generations, chain
}

func newTestCredentials(t *testing.T, name string, role wire.Role, chain AuthorityChain) *Credentials {
	credentials := testutil.RequireValue(NewCredentials(chain[0], name, role))
	testutil.RequireNoError(t, credentials.ExtendAuthorities(chain))
	return credentials
}

func present(credentials *Credentials) []*x509.Certificate {
	return testutil.RequireValue(x509.ParseCertificates(bytes.Join(credentials.listCertificates(true).Certificate, nil)))
}

func requireRole(t *testing.T, description string, verifier *Credentials, presented []*x509.Certificate, now time.Time, expected wire.Role) {
	t.Helper()
	if actual := verifier.IdentifyPeer(presented, now).Role; actual != expected {
		t.Errorf("%s: role = %s, expected %s", description, actual, expected)
	}
}

func TestOnlyTheTwoNewestGenerationsAreAccepted(t *testing.T) {
	rootAuthority, now := newTestAuthority(t), time.Now()
	generations, chain := newGenerations(rootAuthority, 1, 3)
	issue := func(generations []*Authority, chain AuthorityChain, generation int) []*x509.Certificate {
		credentials := newTestCredentials(t, "storage-1", wire.RoleStorage, chain[:generation+1])
		testutil.RequireNoError(t, generations[generation].Certify(credentials))
		return present(credentials)
	}
	verifier := newTestCredentials(t, "gateway-1", wire.RoleGateway, chain[:1])
	requireRole(t, "generation 0 alone", verifier, issue(generations, chain, 0), now, wire.RoleStorage)
	requireRole(t, "a generation that the handshake introduces", verifier, issue(generations, chain, 3), now, wire.RoleStorage)
	for generation, expected := range []wire.Role{wire.RoleUnenrolled, wire.RoleUnenrolled, wire.RoleStorage, wire.RoleStorage} {
		requireRole(t, fmt.Sprint("generation ", generation), verifier, issue(generations, chain, generation), now, expected)
	}
	requireRole(t, "an expired certificate", verifier, issue(generations, chain, 3), now.Add(CertificateLifetime+time.Hour), wire.RoleUnenrolled)

	otherGenerations, otherChain := newGenerations(rootAuthority, 2, 5)
	for generation := range otherChain {
		requireRole(t, "another chain from generation 0", verifier, issue(otherGenerations, otherChain, generation), now, wire.RoleUnenrolled)
	}
}

type testSigner struct {
	receipt.Member
	privateKey ed25519.PrivateKey
}

func (s testSigner) Sign(message []byte) ([]byte, error) {
	return ed25519.Sign(s.privateKey, message), nil
}

func newTestSigner(name string) testSigner {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	return testSigner{receipt.Member{Name: name, PublicKey: receipt.PublicKey(publicKey), SealStore: receipt.StoreFile}, privateKey}
}

func listMembers(signers ...testSigner) (members receipt.MemberSet) {
	for _, signer := range signers {
		members = append(members, signer.Member)
	}
	return members
}

func approveMembers(size uint64, members receipt.MemberSet, approvers ...testSigner) receipt.Link {
	link := receipt.Link{Members: members}
	link.Checkpoint.Checkpoint = receipt.Checkpoint{Size: size, MembersHash: members.Hash()}
	for _, approver := range approvers {
		link.Checkpoint.Cosignatures = append(link.Checkpoint.Cosignatures, testutil.RequireValue(link.Checkpoint.Cosign(approver.Member, approver, 1)))
	}
	return link
}

func TestMembersAreRecognizedBySigningKeys(t *testing.T) {
	chain, decadeLater := AuthorityChain{newTestAuthority(t).Certificate()}, time.Now().AddDate(10, 0, 0)
	a, b, c, d, e := newTestSigner("a"), newTestSigner("b"), newTestSigner("c"), newTestSigner("d"), newTestSigner("e")
	withD, withE := approveMembers(1, listMembers(a, b, d), a, b), approveMembers(2, listMembers(a, b, e), a, b)
	newMember := func(name string, signer testSigner, links ...receipt.Link) *Credentials {
		credentials := newTestCredentials(t, name, wire.RoleKey, chain)
		membership := Membership{Incarnation: 1, Trust: *receipt.NewTrust(receipt.ClusterID{}, listMembers(a, b, c)), SignerChain: links}
		if membership.Members = membership.Trust.Members; len(links) > 0 {
			membership.Members, membership.RetiredKeys = links[len(links)-1].Members, []receipt.PublicKey{c.PublicKey}
		}
		credentials.SetMembership(membership)
		testutil.RequireValue(credentials.ProveSigningKey(testCertificateSigner{signer}, signer.PublicKey[:]))
		return credentials
	}
	stale, current := newMember("a", a), newMember("a", a, withD, withE)
	stolenProof := slices.Concat(present(newMember("b", d))[:1], present(newMember("b", b))[1:])
	for _, test := range []struct {
		description string
		verifier    *Credentials
		presented   []*x509.Certificate
		expected    wire.Role
	}{
		{"a member", stale, present(newMember("b", b)), wire.RoleKey},
		{"a member's key under another name", stale, present(newMember("c", b)), wire.RoleUnenrolled},
		{"a member's proof for another TLS key", stale, stolenProof, wire.RoleUnenrolled},
		{"a new member without its links", stale, present(newMember("e", e)), wire.RoleUnenrolled},
		{"a new member with its links", stale, present(newMember("e", e, withD, withE)), wire.RoleKey},
		{"a link that a minority approved", stale, present(newMember("d", d, approveMembers(1, withD.Members, c))), wire.RoleUnenrolled},
		{"a former member that replays its link", current, present(newMember("d", d, withD, withE, withD)), wire.RoleUnenrolled},
		{"a retired key", current, present(newMember("c", c)), wire.RoleCandidate},
	} {
		requireRole(t, test.description, test.verifier, test.presented, decadeLater, test.expected)
	}
	membership := current.GetTrust().Membership
	membership.RemovedNodes = []wire.NodeID{wire.NewNodeID("c")}
	current.SetMembership(membership)
	requireRole(t, "a removed node", current, present(newMember("c", c)), decadeLater, wire.RoleUnenrolled)
}

// Without a renewal, a replaced node that had reset its seal store was refused for good.
func TestMemberCertificateNeedsRenewalWithNewSealStore(t *testing.T) {
	generations, chain := newGenerations(newTestAuthority(t), 1, 1)
	credentials, original := newTestCredentials(t, "a", wire.RoleKey, chain), newTestSigner("a")
	certificate := testutil.RequireValue(generations[1].IssueMemberCertificate("a", original.PublicKey, credentials.PublicKey()))
	testutil.RequireNoError(t, credentials.SetCertificate(certificate))
	for index, signer := range []testSigner{original, newTestSigner("a")} {
		testutil.RequireValue(credentials.ProveSigningKey(testCertificateSigner{signer}, signer.PublicKey[:]))
		if actual, expected := credentials.GetCertificateStatus().Role, []wire.Role{wire.RoleKey, wire.RoleUnenrolled}[index]; actual != expected {
			t.Errorf("role with seal store %d = %s, expected %s", index, actual, expected)
		}
	}
}

func TestNodeWithoutMembershipLearnsTheAuthorityFromAPinnedMember(t *testing.T) {
	rootAuthority, now := newTestAuthority(t), time.Now()
	generations, chain := newGenerations(rootAuthority, 1, 2)
	otherGenerations, otherChain := newGenerations(rootAuthority, 2, 3)
	a, b, c, removed := newTestSigner("a"), newTestSigner("b"), newTestSigner("c"), newTestSigner("removed")
	link := approveMembers(1, listMembers(a, b, c), a, b)
	newPeer := func(signer testSigner, issuer *Authority, chain AuthorityChain) []*x509.Certificate {
		credentials := newTestCredentials(t, signer.Name, wire.RoleKey, chain)
		credentials.SetMembership(Membership{
			Incarnation: 1, Trust: *receipt.NewTrust(receipt.ClusterID{}, listMembers(a, b, removed)), SignerChain: []receipt.Link{link},
		})
		testutil.RequireNoError(t, issuer.Certify(credentials))
		testutil.RequireValue(credentials.ProveSigningKey(testCertificateSigner{signer}, signer.PublicKey[:]))
		return present(credentials)
	}
	wiped, hash := newTestCredentials(t, "a", wire.RoleKey, otherChain), link.Members.Hash()
	wiped.RequirePinnedMembers([16]byte(hash[:]), 0)
	requireRole(t, "generation 0", wiped, newPeer(removed, rootAuthority, chain[:1]), now, wire.RoleUnenrolled)
	requireRole(t, "another chain", wiped, newPeer(removed, otherGenerations[3], otherChain), now, wire.RoleUnenrolled)
	wiped.identifyPeer(newPeer(b, rootAuthority, otherChain), now, false) // Anybody can send a member's certificates.
	requireRole(t, "a member without a current certificate", wiped, newPeer(b, rootAuthority, chain), now, wire.RoleKey)
	requireRole(t, "another chain afterwards", wiped, newPeer(removed, otherGenerations[3], otherChain), now, wire.RoleUnenrolled)
	requireRole(t, "the cluster's chain afterwards", wiped, newPeer(newTestSigner("d"), generations[2], chain), now, wire.RoleKey)
}

// newHandshake returns a function that connects a new node to one at generation.
func newHandshake(t testing.TB, generation int) func() {
	rootAuthority := testutil.RequireValue(NewAuthority(wire.ClusterID{}))
	generations, chain := newGenerations(rootAuthority, 1, generation)
	server := testutil.RequireValue(Token{Role: wire.RoleKey, AuthorityCertificate: chain[0], Authorities: chain}.NewCredentials("key-1"))
	testutil.RequireNoError(t, generations[generation].Certify(server))
	return func() {
		client := testutil.RequireValue(NewCredentials(chain[0], "gateway-1", wire.RoleGateway))
		serverEnd, clientEnd := net.Pipe()
		defer clientEnd.Close()
		go func() { _ = tls.Server(serverEnd, server.NewServerConfig()).Handshake() }() // The client reports a failure.
		testutil.RequireNoError(t, tls.Client(clientEnd, client.NewClientConfig(server.Identity())).Handshake())
	}
}

func TestLongestChainFitsInAHandshake(t *testing.T) { newHandshake(t, MaxGeneration)() }

func BenchmarkFirstHandshake(b *testing.B) {
	for _, generation := range []int{0, 2, MaxGeneration} {
		b.Run(fmt.Sprint("generation-", generation), func(b *testing.B) {
			connect := newHandshake(b, generation)
			for b.Loop() {
				connect()
			}
		})
	}
}

type testCertificateSigner struct{ receipt.Signer }

func (s testCertificateSigner) SignCertificate(body []byte) ([]byte, error) { return s.Sign(body) }
