package storageapi

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Validate checks the limits, and returns the approximate encoded size.
func (c *Commit) Validate() (int, error) {
	const fieldBytes = 16
	size := len(c.User) + fieldBytes + len(c.NewConfig)
	for _, condition := range c.Conditions {
		if len(condition.Key) > MaxKeyBytes {
			return 0, ValidateKey(condition.Key)
		}
		size += fieldBytes + len(condition.Key)
	}
	for index := range c.Mutations {
		mutation := &c.Mutations[index]
		if err := mutation.validate(); err != nil {
			return 0, err
		}
		size += fieldBytes + len(mutation.Key) + len(mutation.Meta) + len(mutation.Value)
		if !mutation.Attributes.Stamps.IsZero() {
			size += MaxStampsBytes
		}
		for _, blob := range mutation.Blobs {
			size += blob.getEncodedBytes()
		}
	}
	if len(c.NewConfig) > MaxConfigBytes {
		return 0, NewLimitError("config size", len(c.NewConfig), MaxConfigBytes)
	}
	if size > MaxCommitBytes {
		return 0, NewLimitError("commit size", size, MaxCommitBytes)
	}
	return size, nil
}

func (m *Mutation) validate() error {
	switch {
	case m.Operation > OperationSetSize:
		return NewLimitError("operation", int(m.Operation), int(OperationSetSize))
	case len(m.Meta) > MaxMetaBytes:
		return NewLimitError("meta size", len(m.Meta), MaxMetaBytes)
	case len(m.Value) > MaxValueBytes:
		return NewLimitError("value size", len(m.Value), MaxValueBytes)
	}
	for _, blob := range m.Blobs {
		if err := blob.validate(); err != nil {
			return err
		}
	}
	if m.Operation >= OperationPutRetained && m.Operation <= OperationDeleteRetained || m.Operation == OperationStage {
		return ValidateKey(GetOriginalKey(m.Key))
	}
	return ValidateKey(m.Key)
}

// NewLimitError reports that the parameter name has a value beyond limit.
func NewLimitError(name string, value, limit int) error {
	return fmt.Errorf("%s %d exceeds limit %d: %w", name, value, limit, wire.ErrInvalid)
}

// HasPut reports whether the commit stores a payload.
func (c *Commit) HasPut() bool {
	return slices.ContainsFunc(c.Mutations, func(mutation Mutation) bool {
		return mutation.Operation == OperationPut || mutation.Operation == OperationPutRetained || mutation.Operation == OperationStage
	})
}

// FreesSpace reports whether the command is one that a full disk should not refuse.
func (c *Command) FreesSpace() bool {
	return c.IsDeletion || c.Kind == CommandAbortUpload || (len(c.Mutations) > 0 && len(c.NewConfig) == 0 && !c.HasPut())
}
