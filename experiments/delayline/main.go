// Command delayline delays IPv4 packets where the kernel has no netem. It returns each packet of the TUN device delay0
// with its addresses swapped, so a connection to the device's neighbor arrives at the device's own address.
// SIGUSR1 prints and resets the counts of TCP segments by the hundreds of the server's port.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

type packet struct {
	data  []byte
	dueAt time.Time
}

// segmentCounts is indexed by port / 100, and then by whether the segment has no payload.
var segmentCounts [656][2]atomic.Int64

func countSegment(data []byte) {
	if data[9] != unix.IPPROTO_TCP {
		return
	}
	segment := data[data[0]&15*4:]
	counts := &segmentCounts[min(binary.BigEndian.Uint16(segment), binary.BigEndian.Uint16(segment[2:]))/100]
	if len(segment) > int(segment[12]>>4)*4 {
		counts[0].Add(1)
	} else {
		counts[1].Add(1)
	}
}

func printCounts() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR1)
	for range signals {
		for index := range segmentCounts {
			if dataCount, emptyCount := segmentCounts[index][0].Swap(0), segmentCounts[index][1].Swap(0); dataCount > 0 {
				fmt.Printf("port %d: %d with data, %d without; ", index*100, dataCount, emptyCount)
			}
		}
		fmt.Println()
	}
}

func deliverPackets(device int, packets <-chan packet) {
	for next := range packets {
		if remaining := time.Until(next.dueAt); remaining > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
		}
		_, _ = unix.Write(device, next.data) // TCP repeats a lost packet.
	}
}

func main() {
	roundTrip := flag.Duration("round-trip", 6*time.Millisecond, "twice the delay of each packet")
	flag.Parse()
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	request, _ := unix.NewIfreq("delay0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	packets := make(chan packet, 1<<16)
	go printCounts()
	go deliverPackets(device, packets)
	for buffer := make([]byte, 1<<16); ; {
		length, err := unix.Read(device, buffer)
		if err != nil || buffer[0]>>4 != 4 {
			continue
		}
		data := slices.Clone(buffer[:length])
		copy(data[12:16], buffer[16:20])
		copy(data[16:20], buffer[12:16])
		countSegment(data)
		packets <- packet{data, time.Now().Add(*roundTrip / 2)}
	}
}
