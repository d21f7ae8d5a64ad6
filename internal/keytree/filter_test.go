package keytree_test

import (
	"crypto/sha256"
	"testing"

	"github.com/harbornote/shredstore/internal/keymem"
	"github.com/harbornote/shredstore/internal/keytree"
	"github.com/harbornote/shredstore/internal/kvtest"
	"github.com/harbornote/shredstore/internal/wire"
)

func TestContainsSeesUsersFromBeforeAndAfterARestart(t *testing.T) {
	store, root := kvtest.NewStore(t), keymem.GenerateKey()
	defer root.Destroy()
	var tree *keytree.Tree
	failOnError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	commitUpdate := func(update *keytree.Update, err error) {
		failOnError(err)
		change, err := tree.Check(update)
		failOnError(err)
		failOnError(tree.Commit(change, store.Write))
	}
	subjects := make([]wire.Subject, 90)
	for index := range subjects {
		subjects[index] = sha256.Sum256([]byte{byte(index)})
	}
	for _, count := range []int{30, 60} {
		var err error
		tree, err = keytree.Open(keytree.Config{Store: store, Shape: keytree.Shape{FanoutBits: 1, Depth: 2}})
		failOnError(err)
		if tree.RootVersion() == (keytree.Version{}) {
			commitUpdate(tree.BuildGenesis(root), nil)
		}
		keyring, err := tree.Unlock(root)
		failOnError(err)
		commitUpdate(keyring.BuildInsert(subjects[count-30 : count]))
		keyring.Destroy()
		for index, subject := range subjects {
			if found, err := tree.Contains(subject); err != nil || found != (index < count) {
				t.Fatalf("subject %d of %d: found = %t with error %v", index, count, found, err)
			}
		}
	}
}
