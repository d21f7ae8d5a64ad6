package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/harbornote/shredstore/client"
)

func printVolumeStatus(output io.Writer, status client.ClusterStatus) {
	counts := status.Volumes
	fmt.Fprintf(output, "Volumes:\t%d with %s; %d open, %d unavailable, %d under-replicated, %d moving\n",
		counts.Total, humanize.IBytes(counts.StoredBytes), counts.Open, counts.Unavailable, counts.UnderReplicated, counts.Moving)
	if counts.Lost+counts.Incomplete > 0 || counts.DamagedChunks > 0 {
		fmt.Fprintf(output, "Volume damage:\t%d lost, %d possibly incomplete, %d damaged copies of chunks\n", counts.Lost, counts.Incomplete, counts.DamagedChunks)
	}
	for _, node := range status.Nodes {
		for _, disk := range node.BlobDisks {
			if label := fmt.Sprintf("Disk %s of %s", disk.Directory, node.Name); node.IsUp && disk.Problem == "" && disk.IsFull {
				printIfSet(output, label, "full")
			} else if node.IsUp {
				printIfSet(output, label, disk.Problem)
			}
		}
	}
}

func formatBlobBytes(node client.NodeStatus) string {
	if len(node.BlobDisks) == 0 {
		return "-"
	}
	var usedBytes uint64
	for _, disk := range node.BlobDisks {
		usedBytes += disk.UsedBytes
	}
	return humanize.IBytes(usedBytes)
}
