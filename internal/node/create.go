package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	// DefaultRegion is the region that S3 clients assume when none is set.
	DefaultRegion = "us-east-1"

	// BootstrapTokenLifetime is how long the key token from `init` admits key nodes.
	BootstrapTokenLifetime = maxFirstStartDelay

	minNodesPerRole   = 3
	maxKeyNodes       = 9
	maxPartitionCount = 1 << 18
)

var (
	regionPattern = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)
	namePattern   = regexp.MustCompile(`^[A-Za-z0-9\[][A-Za-z0-9._:\]-]{0,127}$`)
)

// Tokens holds a cluster's join token for each role.
type Tokens map[wire.Role]pki.Token

// ChoosePartitions sets the partitions of a new cluster, unless settings names their count.
// Records start on one storage node in 20, and on at least three. Both counts then grow by themselves.
func ChoosePartitions(settings *wire.ClusterSettings) {
	const storageNodesPerCopyset, replicaCount, partitionsPerCopyset = 60, 3, 12
	if settings.PartitionCount == 0 {
		copysetCount := max(settings.InitialStorageNodes/storageNodesPerCopyset, 1)
		settings.PartitionCount, settings.InitialRecordNodes = partitionsPerCopyset*copysetCount, replicaCount*copysetCount
	}
}

// CreateCluster generates the ID and the join tokens of a new cluster. It ignores
// settings.ClusterID. The key token carries storedAccessKey, and expires at
// keyTokenExpiry unless that is zero.
func CreateCluster(settings wire.ClusterSettings, storedAccessKey wire.AccessKey, keyTokenExpiry time.Time) (Tokens, error) {
	if err := validateSettings(settings); err != nil {
		return nil, err
	}
	if _, err := rand.Read(settings.ClusterID[:]); err != nil {
		return nil, err
	}
	settings.InitialVersion = wire.MaxClusterVersion
	authority, err := pki.NewAuthority(settings.ClusterID)
	if err != nil {
		return nil, err
	}
	const description = pki.InitialTokenDescription
	tokens, keyToken := Tokens{}, authority.NewBootstrapToken(settings)
	keyToken.InitialAccessKey, keyToken.InitialTokens = storedAccessKey, []pki.TokenRecord{keyToken.NewRecord(description)}
	keyToken.InitialTokens[0].ExpiresAt = keyTokenExpiry
	for _, role := range []wire.Role{wire.RoleStorage, wire.RoleGateway} {
		token := pki.GenerateToken(role)
		token.Settings, token.AuthorityCertificate = settings, authority.Certificate()
		tokens[role], keyToken.InitialTokens = token, append(keyToken.InitialTokens, token.NewRecord(description))
	}
	tokens[wire.RoleKey] = keyToken
	return tokens, nil
}

func validateSettings(settings wire.ClusterSettings) error {
	switch count := len(settings.KeyNodes); {
	case count < minNodesPerRole || count > maxKeyNodes || count%2 == 0:
		return fmt.Errorf("key node count %d is not 3, 5, 7 or 9: %w", count, wire.ErrInvalid)
	case settings.InitialStorageNodes < minNodesPerRole:
		return fmt.Errorf("storage node count %d cannot hold %d replicas: %w",
			settings.InitialStorageNodes, minNodesPerRole, wire.ErrInvalid)
	case settings.PartitionCount < 1 || settings.PartitionCount > maxPartitionCount:
		return fmt.Errorf("partition count %d is not between 1 and %d: %w",
			settings.PartitionCount, maxPartitionCount, wire.ErrInvalid)
	case !regionPattern.MatchString(settings.Region):
		return fmt.Errorf("region %q is not 1 to 32 lowercase letters, digits and hyphens: %w", settings.Region, wire.ErrInvalid)
	case settings.NoncurrentVersionDays < 0:
		return fmt.Errorf("noncurrent version days %d is negative: %w", settings.NoncurrentVersionDays, wire.ErrInvalid)
	}
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, keyNode := range settings.KeyNodes {
		if err := validateNamedAddress(keyNode); err != nil {
			return err
		}
		if names[keyNode.Name] || addresses[keyNode.Address] {
			return fmt.Errorf("key node %s at %s repeats a name or address: %w", keyNode.Name, keyNode.Address, wire.ErrInvalid)
		}
		names[keyNode.Name], addresses[keyNode.Address] = true, true
	}
	return nil
}

func validateNamedAddress(node wire.NamedAddress) error {
	if host, port, err := net.SplitHostPort(node.Address); err != nil || host == "" || port == "" {
		return fmt.Errorf("node address %q is not HOST:PORT: %w", node.Address, wire.ErrInvalid)
	}
	if !namePattern.MatchString(node.Name) {
		return fmt.Errorf("node name %q is not 1 to 128 letters, digits and . _ : - characters: %w", node.Name, wire.ErrInvalid)
	}
	return nil
}

// GetTokenPath returns where Tokens.WriteFiles puts the token of role.
func GetTokenPath(directory string, role wire.Role) string {
	return filepath.Join(directory, role.String()+".token")
}

// WriteFiles writes one private file for each token into directory.
func (t Tokens) WriteFiles(directory string) error {
	// The key token is last, so that it proves that the others exist.
	for _, role := range []wire.Role{wire.RoleGateway, wire.RoleStorage, wire.RoleKey} {
		if err := WriteTokenFile(GetTokenPath(directory, role), t[role]); err != nil {
			return err
		}
	}
	return nil
}

// WriteTokenFile writes token to a private file.
func WriteTokenFile(path string, token pki.Token) error {
	encoded, err := token.Encode()
	if err != nil {
		return err
	}
	return WritePrivateFile(path, []byte(encoded+"\n"))
}

// ReadTokenFile reads a file that WriteTokenFile wrote.
func ReadTokenFile(path string) (pki.Token, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return pki.Token{}, fmt.Errorf("read join token: %w", err)
	}
	token, err := pki.ParseToken(string(encoded))
	if err != nil {
		return pki.Token{}, fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}

// WritePrivateFile atomically replaces path with a file that only its owner can
// read, creating parent directories.
func WritePrivateFile(path string, content []byte) error {
	if err := durable.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), durable.SyncDirectory(vfs.Default, filepath.Dir(path)))
}
