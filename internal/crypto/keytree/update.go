package keytree

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

const (
	updateFormatVersion = 1
	// deepeningFormatVersion adds Shape.Boundary and SplitCount, and is used only if one is set.
	deepeningFormatVersion = 2
	nodeEntryBytes         = 4 + keymem.WrappedKeySize
	userEntryBytes         = subjectBytes + keymem.WrappedKeySize
)

// Version is the random identifier that a key receives when it is generated.
// It is also the nonce of every wrapping of that key. A parent key wraps each
// version at one node index only, so a nonce never repeats with another input.
type Version = keymem.Nonce

// NodeEntry is a node's key wrapped under its parent's.
type NodeEntry struct {
	NodeIndex NodeIndex
	Wrapped   keymem.WrappedKey
}

// UserEntry is a user's key wrapped under the key of its leaf.
type UserEntry struct {
	Subject wire.Subject
	Wrapped keymem.WrappedKey
}

// Update is a replicated change to a tree. It contains no secret. An insertion
// holds only new keys. A rotation replaces the root and every node on the paths
// of Removed, and holds all children of those nodes. A deepening is a rotation
// of the paths of the leaves that it splits, and also holds their new children.
type Update struct {
	// Shape is that of the tree on which the update was built.
	Shape Shape
	// SplitCount is by how much a deepening advances Shape.Boundary. It is zero in other updates.
	SplitCount uint32 `json:",omitempty"`
	// BaseRoot is the version of the root that the update was built on, or
	// zero for genesis. Every rotation replaces the root, so it also
	// determines the version of every other node.
	BaseRoot Version
	// Root is the subject key wrapped under the new root, with the new root's
	// version as its nonce. It is zero in an insertion.
	Root keymem.WrappedKey
	// Nodes, Users and Removed are in strictly ascending order.
	Nodes   []NodeEntry
	Users   []UserEntry
	Removed []wire.Subject
}

// IsRotation reports whether the update replaces the root.
func (u *Update) IsRotation() bool { return u.Root != keymem.WrappedKey{} }

// AppendTo appends the encoding of u to buffer.
func (u *Update) AppendTo(buffer []byte) []byte {
	const maxHeaderBytes = 128
	buffer = slices.Grow(buffer,
		maxHeaderBytes+len(u.Nodes)*nodeEntryBytes+len(u.Users)*userEntryBytes+len(u.Removed)*subjectBytes)
	if u.Shape.Boundary == 0 && u.SplitCount == 0 {
		buffer = append(buffer, updateFormatVersion, u.Shape.FanoutBits, u.Shape.Depth)
	} else {
		buffer = append(buffer, deepeningFormatVersion, u.Shape.FanoutBits, u.Shape.Depth)
		buffer = wire.AppendUint32(wire.AppendUint32(buffer, u.Shape.Boundary), u.SplitCount)
	}
	buffer = append(append(buffer, u.BaseRoot[:]...), u.Root[:]...)
	buffer = wire.AppendUvarint(buffer, uint64(len(u.Nodes)))
	for _, node := range u.Nodes {
		buffer = append(wire.AppendUint32(buffer, uint32(node.NodeIndex)), node.Wrapped[:]...)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(u.Users)))
	for _, user := range u.Users {
		buffer = append(append(buffer, user.Subject[:]...), user.Wrapped[:]...)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(u.Removed)))
	for _, subject := range u.Removed {
		buffer = append(buffer, subject[:]...)
	}
	return buffer
}

// DecodeUpdate reads the output of AppendTo. The result does not alias the input.
func DecodeUpdate(decoder *wire.Decoder) (*Update, error) {
	version := decoder.Byte()
	if version != updateFormatVersion && version != deepeningFormatVersion {
		return nil, fmt.Errorf("key tree update has format version %d, expected %d or %d: %w",
			version, updateFormatVersion, deepeningFormatVersion, wire.ErrInvalid)
	}
	update := &Update{Shape: Shape{FanoutBits: decoder.Byte(), Depth: decoder.Byte()}}
	if version == deepeningFormatVersion {
		update.Shape.Boundary, update.SplitCount = decoder.Uint32(), decoder.Uint32()
	}
	decoder.Fill(update.BaseRoot[:])
	decoder.Fill(update.Root[:])
	update.Nodes = make([]NodeEntry, decoder.Count(nodeEntryBytes))
	for index := range update.Nodes {
		update.Nodes[index].NodeIndex = NodeIndex(decoder.Uint32())
		decoder.Fill(update.Nodes[index].Wrapped[:])
	}
	update.Users = make([]UserEntry, decoder.Count(userEntryBytes))
	for index := range update.Users {
		decoder.Fill(update.Users[index].Subject[:])
		decoder.Fill(update.Users[index].Wrapped[:])
	}
	update.Removed = make([]wire.Subject, decoder.Count(subjectBytes))
	for index := range update.Removed {
		decoder.Fill(update.Removed[index][:])
	}
	if err := decoder.Err(); err != nil {
		return nil, err
	}
	return update, update.validate()
}

// validate checks the properties that do not depend on a tree's contents.
func (u *Update) validate() error {
	if err := u.Shape.validate(); err != nil {
		return err
	}
	if err := u.validateSplitCount(); err != nil {
		return err
	}
	previous, limit := rootNodeIndex, u.getResultShape().getNodeLimit()
	for _, node := range u.Nodes {
		if node.NodeIndex <= previous || node.NodeIndex >= limit {
			return fmt.Errorf("node position %d is out of order or range: %w", node.NodeIndex, wire.ErrInvalid)
		}
		previous = node.NodeIndex
	}
	if !isStrictlyAscending(u.Users, compareUsers) || !isStrictlyAscending(u.Removed, compareSubjects) {
		return fmt.Errorf("subjects are not in strictly ascending order: %w", wire.ErrInvalid)
	}
	if u.IsRotation() && (u.Root.Nonce() == u.BaseRoot || u.Root.Nonce() == Version{}) {
		return fmt.Errorf("new root version %x is not fresh: %w", u.Root.Nonce(), wire.ErrInvalid)
	}
	if !u.IsRotation() && (len(u.Removed) > 0 || u.BaseRoot == Version{}) {
		return fmt.Errorf("removal or genesis has no new root: %w", wire.ErrInvalid)
	}
	return nil
}

func compareSubjects(left, right wire.Subject) int { return bytes.Compare(left[:], right[:]) }

func containsSubject(sorted []wire.Subject, subject wire.Subject) bool {
	_, found := slices.BinarySearchFunc(sorted, subject, compareSubjects)
	return found
}

func compareUsers(left, right UserEntry) int { return compareSubjects(left.Subject, right.Subject) }

func isStrictlyAscending[T any](values []T, compare func(T, T) int) bool {
	for index := 1; index < len(values); index++ {
		if compare(values[index-1], values[index]) >= 0 {
			return false
		}
	}
	return true
}

// listUsers returns the entries of u.Users that are in leaf.
func (u *Update) listUsers(leaf prefixRange) []UserEntry {
	return selectByPrefix(u.Users, leaf, func(user *UserEntry) uint64 { return getPrefix(&user.Subject) })
}

// listRemoved returns the subjects of u.Removed that are in leaf.
func (u *Update) listRemoved(leaf prefixRange) []wire.Subject {
	return selectByPrefix(u.Removed, leaf, getPrefix)
}

// listChildren returns the entries of u.Nodes that are children of parent.
func (u *Update) listChildren(parent NodeIndex) []NodeEntry {
	first, limit := u.Shape.locateChild(parent, 0), u.Shape.locateChild(parent+1, 0)
	start := sort.Search(len(u.Nodes), func(index int) bool { return u.Nodes[index].NodeIndex >= first })
	end := start
	for end < len(u.Nodes) && u.Nodes[end].NodeIndex < limit {
		end++
	}
	return u.Nodes[start:end]
}

func (u *Update) locateParent(node *NodeEntry) NodeIndex {
	parent, _ := u.Shape.locateInParent(node.NodeIndex)
	return parent
}

func selectByPrefix[T any](sorted []T, selected prefixRange, locate func(*T) uint64) []T {
	start := sort.Search(len(sorted), func(index int) bool { return locate(&sorted[index]) >= selected.first })
	end := start
	for end < len(sorted) && locate(&sorted[end]) < selected.limit {
		end++
	}
	return sorted[start:end]
}
