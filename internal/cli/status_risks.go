package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/receipt"
)

// printRisks lists the permitted configurations that weaken a promise. keyStatus is zero if the key service did not answer.
func printRisks(output io.Writer, status client.ClusterStatus, keyStatus keyapi.Status) {
	printCriticalDomains(output, status.CriticalDomains)
	if status.Backup.SharesLocationWithKeyArchive {
		fmt.Fprintln(output, "Archive location:\tshared with the backups, so any storage node can delete the archive; see 'serve --key-archive'")
	}
	var otherStores []string
	for _, member := range keyStatus.Members {
		if member.ActualStoreType != "" || member.SealStoreType != string(receipt.StoreTPM) {
			otherStores = append(otherStores, member.Name)
		}
	}
	if len(otherStores) > 0 {
		fmt.Fprintf(output, "Stores without TPM:\t%s; flash storage may keep their old keys, and a file from 'receipt trust --require-tpm' refuses their receipts\n",
			strings.Join(otherStores, ", "))
	}
	if count := keyStatus.NonExpiringTokenCount; count > 0 {
		fmt.Fprintf(output, "Tokens without expiry:\t%d; a copy admits nodes until it is revoked; see 'shredstore token list'\n", count)
	}
}

func printCriticalDomains(output io.Writer, domains []client.CriticalDomain) {
	const maxLineCount = 6
	for _, domain := range domains[:min(len(domains), maxLineCount)] {
		if domain.KeyNodeCount > 0 {
			fmt.Fprintf(output, "Key majority:\tdepends on %s %s, which has %d of the seal stores; its loss would lose all data and backups\n",
				domain.Kind, domain.Name, domain.KeyNodeCount)
		}
		if domain.PartitionCount > 0 {
			fmt.Fprintf(output, "Replica majority:\t%d partitions depend on %s %s; its loss would make them unavailable, and can lose their latest writes\n",
				domain.PartitionCount, domain.Kind, domain.Name)
		}
		if domain.VolumeCount > 0 {
			fmt.Fprintf(output, "Replica majority:\t%d volumes depend on %s %s; its loss would make them unavailable, and can lose their latest chunks\n",
				domain.VolumeCount, domain.Kind, domain.Name)
		}
	}
	if len(domains) > maxLineCount {
		fmt.Fprintf(output, "Other critical domains:\t%d; --json lists all\n", len(domains)-maxLineCount)
	}
}
