package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/harbornote/shredstore/client"
)

func printClockOffsets(output io.Writer, nodes []client.NodeStatus) {
	for _, node := range nodes {
		if !node.IsUp || node.ClockOffsetSeconds == 0 {
			continue
		}
		offset, direction := time.Duration(node.ClockOffsetSeconds)*time.Second, "ahead of"
		if offset < 0 {
			direction = "behind"
		}
		fmt.Fprintf(output, "Wrong clock:\t%s is %s %s the key nodes' majority; check NTP on both sides\n",
			node.Name, offset.Abs().Round(time.Minute), direction)
	}
}
