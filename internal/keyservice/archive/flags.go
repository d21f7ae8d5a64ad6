package archive

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// A flag is a file whose existence says something about the archive. In a repository that refuses
// deletions, this content clears it. Release 0.5.0 wrote the same text into the flag for damage.
const clearedFlagContent = "A new base has replaced the damaged file.\n"

// refusalPrefix starts a confirmation that the leader has withdrawn.
const refusalPrefix = "The key leader has refused this confirmation: "

func (a Archive) readFlag(ctx context.Context, name string) (isSet bool, err error) {
	_, isSet, err = a.readFlagContent(ctx, name)
	return isSet, err
}

func (a Archive) readFlagContent(ctx context.Context, name string) (_ string, isSet bool, _ error) {
	content, err := a.Repository.Get(ctx, name)
	if errors.Is(err, wire.ErrNotFound) {
		return "", false, nil
	}
	return string(content), err == nil && string(content) != clearedFlagContent, err
}

func (a Archive) clearFlag(ctx context.Context, name string) error {
	if repository.DeleteAllVersions(ctx, a.Repository, name) == nil {
		return nil
	}
	return a.Repository.Put(ctx, name, []byte(clearedFlagContent))
}
