// Package receipt defines Shredstore's erasure receipts and verifies them
// offline, given only the trust file written when the cluster was created.
//
// A receipt proves that the removal of a user is in the cluster's append-only
// log, and that a majority of key nodes afterwards destroyed every seal key from
// which the user's key could be recovered. docs/reference/receipts.md specifies the format.
package receipt

import (
	"errors"
	"fmt"
	"time"
)

// FormatVersion is the version of receipts, trust files and log entries.
const FormatVersion = 1

// Each parsing or verification error matches one of these.
var (
	// ErrMalformed means that the input does not follow the format.
	ErrMalformed = errors.New("malformed input")
	// ErrWrongCluster means that the checkpoint is not from the trusted cluster.
	ErrWrongCluster = errors.New("wrong cluster")
	// ErrSignerChain means that the signer chain does not lead from the trust
	// file to the member set that the checkpoint names.
	ErrSignerChain = errors.New("invalid signer chain")
	// ErrSignature means that a cosignature is invalid, repeated or not a member's.
	ErrSignature = errors.New("invalid cosignature")
	// ErrNoMajority means that too few members cosigned.
	ErrNoMajority = errors.New("no majority")
	// ErrNotIncluded means that the user's removal is not proven to be in the log.
	ErrNotIncluded = errors.New("removal is not in the signed log")
)

// Trust is the content of a trust file: the members that created a cluster.
type Trust struct {
	Version int       `json:"version"`
	Cluster ClusterID `json:"cluster"`
	// RequireTPM counts only members with a TPM seal store toward the majority
	// that attests an erasure. It is the verifier's choice.
	RequireTPM bool      `json:"require_tpm"`
	Members    MemberSet `json:"members"`
}

// NewTrust returns the trust file of a cluster with the given initial members.
func NewTrust(cluster ClusterID, members MemberSet) *Trust {
	return &Trust{Version: FormatVersion, Cluster: cluster, Members: members}
}

// ParseTrust decodes the JSON of a trust file.
func ParseTrust(data []byte) (*Trust, error) {
	trust := new(Trust)
	err := decodeDocument(data, trust)
	if err == nil {
		err = trust.Members.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("trust file: %w", err)
	}
	return trust, nil
}

// Link is one approved change of members in a signer chain.
type Link struct {
	Members MemberSet `json:"members"`
	// Checkpoint names Members and is cosigned by a majority of the previous
	// set, and by no one outside that set.
	Checkpoint SignedCheckpoint `json:"checkpoint"`
}

// Removal is a KindRemoval entry and its index in the log.
type Removal struct {
	Index        uint64    `json:"index"`
	Subject      Hash      `json:"subject"`
	Existed      bool      `json:"existed"`
	RequestedAt  time.Time `json:"requested_at"`
	RemovalEpoch uint64    `json:"removal_epoch"`
}

// NewRemoval returns the receipt form of the KindRemoval entry at index.
func NewRemoval(index uint64, entry Entry) Removal {
	return Removal{
		Index: index, Subject: entry.Subject, Existed: entry.Existed,
		RequestedAt: time.UnixMilli(entry.RequestedAtMillis).UTC(), RemovalEpoch: entry.RemovalEpoch,
	}
}

func (r Removal) toEntry() Entry {
	return Entry{
		Kind: KindRemoval, Subject: r.Subject, Existed: r.Existed,
		RequestedAtMillis: r.RequestedAt.UnixMilli(), RemovalEpoch: r.RemovalEpoch,
	}
}

// Receipt is the self-contained evidence of one erasure. Encode it with
// encoding/json.
type Receipt struct {
	// Version is FormatVersion.
	Version int     `json:"version"`
	User    string  `json:"user"`
	Salt    Hash    `json:"salt"`
	Entry   Removal `json:"entry"`
	// Proof is the RFC 6962 inclusion proof of Entry in Checkpoint.
	Proof []Hash `json:"proof,omitempty"`
	// Checkpoint is cosigned by a majority of the member set that it names, and
	// by no one outside that set.
	Checkpoint SignedCheckpoint `json:"checkpoint"`
	// SignerChain leads from the initial members to the set that Checkpoint names.
	SignerChain []Link `json:"signer_chain,omitempty"`
}

// Parse decodes the JSON of a receipt strictly. It does not verify the receipt.
func Parse(data []byte) (*Receipt, error) {
	parsed := new(Receipt)
	if err := decodeDocument(data, parsed); err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	return parsed, nil
}
