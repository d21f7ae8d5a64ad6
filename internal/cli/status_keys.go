package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func printKeyWiping(output io.Writer, nodes []client.NodeStatus) {
	var exceptions []string
	for _, node := range nodes {
		if node.IsUp && node.Role != wire.RoleStorage.String() && node.KeyWiping != client.KeyWipingActive {
			exceptions = append(exceptions, node.Name+": "+cmp.Or(node.KeyWiping, "not reported"))
		}
	}
	slices.Sort(exceptions)
	fmt.Fprintf(output, "Key wiping:\t%s\n", cmp.Or(strings.Join(exceptions, ", "), "active on every key node and gateway that is up"))
}

// printSealStores lists the tokens and seal stores that need an administrator.
func printSealStores(output io.Writer, status keyapi.Status) {
	if status.HasLegacyTokens {
		fmt.Fprintln(output, "Old tokens:\tthe key token from before release 0.3.0 grants everything; run 'shredstore token retire-legacy'")
	}
	for _, member := range status.Members {
		if member.ActualStoreType != "" {
			fmt.Fprintf(output, "Wrong store type:\treceipts name a %s store for %s, which uses %s; replace that key node\n",
				member.SealStoreType, member.Name, member.ActualStoreType)
		}
		if member.IsUnconfirmed {
			fmt.Fprintf(output, "Unconfirmed store:\t%s was replaced automatically; check its mounts, then run 'shredstore node confirm %[1]s'\n", member.Name)
		}
	}
	for _, node := range status.WaitingNodes {
		fmt.Fprintf(output, "Waiting key node:\t%s; mount the store and restart the node, or run 'shredstore node confirm %s'\n", node.Reason, node.Name)
	}
	for _, store := range status.AbandonedStores {
		fmt.Fprintf(output, "Abandoned store:\ta former %s store of %s may hold the signing key %.16s; "+
			"destroy it, then run 'shredstore node confirm --destroyed %[2]s'\n", store.SealStoreType, store.Name, store.SigningKey)
	}
}
