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
	if counts.IsLostCountPartial {
		fmt.Fprintln(output, "Lost volumes:\tnot all known yet; the search that follows a recovery needs the repair delay and every partition")
	}
	printCount := func(label string, count int, description string) {
		if count > 0 {
			fmt.Fprintf(output, "%s:\t%d volumes %s\n", label, count, description)
		}
	}
	printCount("Volume zones", counts.InTooFewZones, "have several replicas in one zone, because another is or was full or down")
	printCount("Deferred repair", counts.RepairDeferred, "with two replicas wait for the many nodes that are down")
	printCount("Blocked repair", counts.WithoutDestination, "need a disk on another node with space beyond the reserve for uploads")
	printCount("Delayed repair", counts.AwaitingDisks, "wait for a missing disk; those with a working replica are copied after the repair delay and any maintenance window")
	printCount("Queued repair", counts.RepairQueued, "wait for the moves of other volumes")
	printCount("Synchronizing", counts.Synchronizing, "have a replica on a working disk that is loading, behind or damaged")
	for _, node := range status.Nodes {
		if node.IsUp {
			printDisks(output, node)
		}
	}
}

func printDisks(output io.Writer, node client.NodeStatus) {
	if node.IsDiskFull {
		printIfSet(output, "Disk of "+node.Name, fmt.Sprintf("full, with %s free", humanize.IBytes(node.FreeBytes)))
	}
	for _, disk := range node.BlobDisks {
		label := fmt.Sprintf("Disk %s of %s", disk.Directory, node.Name)
		if disk.IsFull {
			printIfSet(output, label, "full")
		}
		if disk.State != "" {
			printIfSet(output, label, fmt.Sprintf("%s, %d volumes", disk.State, disk.VolumeCount))
		}
		printIfSet(output, label, disk.Problem)
		printIfSet(output, label, disk.StalledMove)
		printIfSet(output, label, disk.CopyProblem)
	}
}

// formatBlobBytes returns the size of the node's live chunks, and the space that their filesystems use.
func formatBlobBytes(node client.NodeStatus) (chunks, filesystems string) {
	if len(node.BlobDisks) == 0 {
		return "-", "-"
	}
	var usedBytes, filesystemBytes uint64
	for _, disk := range node.BlobDisks {
		usedBytes += disk.UsedBytes
		filesystemBytes += disk.FilesystemUsedBytes
	}
	if filesystemBytes == 0 { // Release 0.3.0 does not report it.
		return humanize.IBytes(usedBytes), "-"
	}
	return humanize.IBytes(usedBytes), humanize.IBytes(filesystemBytes)
}

// formatFreeBytes describes the disk of the records or, on a node that has none, the blob disks.
func formatFreeBytes(node client.NodeStatus) string {
	if node.DiskBytes > 0 {
		return humanize.IBytes(node.FreeBytes)
	} else if !node.IsUp || len(node.BlobDisks) == 0 {
		return "-"
	}
	var availableBytes uint64
	for _, disk := range node.BlobDisks {
		if disk.Problem == "" {
			availableBytes += disk.AvailableBytes
		}
	}
	return humanize.IBytes(availableBytes)
}
