package node

import (
	"fmt"
	"os"
	"regexp"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// AdminFileName is the file with the first access key, beside the tokens.
const AdminFileName = "admin.env"

var accessKeyPattern = regexp.MustCompile(`(?m)^export AWS_ACCESS_KEY_ID=(\S+)\s+export AWS_SECRET_ACCESS_KEY=(\S+)`)

// FormatAccessKey returns shell commands that make clients use a key.
func FormatAccessKey(id, secret, region string) []byte {
	return fmt.Appendf(nil, "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\nexport AWS_REGION=%s\n", id, secret, region)
}

// ReadAccessKeyFile reads the output of FormatAccessKey. The key has every
// permission and no quota, as that of a local cluster does.
func ReadAccessKeyFile(path string) (wire.AccessKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return wire.AccessKey{}, err
	}
	match := accessKeyPattern.FindStringSubmatch(string(content))
	if match == nil {
		return wire.AccessKey{}, fmt.Errorf("%s exports no access key: %w", path, wire.ErrInvalid)
	}
	return wire.AccessKey{ID: match[1], Secret: match[2], Description: "dev", Permissions: wire.AllPermissions}, nil
}
