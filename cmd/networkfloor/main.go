// Command networkfloor measures the latency that the network alone gives a replicated
// write: 1 KiB from a client to a gateway, a leader and the faster of two followers, and back.
// docs/benchmarking.md describes its use.
package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/spf13/pflag"
)

func main() {
	listenAddress := pflag.String("listen", "", "relay the messages that arrive at `ADDRESS`; without it, send messages and print their latencies")
	nextAddresses := pflag.StringSlice("next", nil, "addresses of the next hop, chosen at random; a relay without any answers at once")
	fanOut := pflag.Int("fan-out", 1, "number of next hops that get each message; the first answer counts")
	rate := pflag.Float64("rate", 100, "messages per second")
	duration := pflag.Duration("duration", time.Minute, "length of the measurement")
	pflag.Parse()
	next := newHop(*nextAddresses, *fanOut)
	var err error
	switch {
	case *listenAddress != "":
		var listener net.Listener
		if listener, err = net.Listen("tcp", *listenAddress); err == nil {
			err = relayMessages(listener, next)
		}
	case len(*nextAddresses) == 0 || *rate <= 0:
		err = errors.New("a measurement needs --next and a positive --rate")
	default:
		printLatencies(next, *rate, *duration)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "networkfloor:", err)
		os.Exit(1)
	}
}

// printLatencies prints the Unix time and the latency in milliseconds of each message, which
// are sent at Poisson times. A message without an answer counts as exchangeTimeout.
func printLatencies(next *hop, rate float64, duration time.Duration) {
	var messages sync.WaitGroup
	end := time.Now().Add(duration)
	for scheduled := time.Now(); scheduled.Before(end); scheduled = scheduled.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(scheduled))
		messages.Go(func() {
			latency := exchangeTimeout
			if next.forwardMessage() == nil {
				latency = time.Since(scheduled)
			}
			fmt.Printf("%d %.2f\n", scheduled.Unix(), latency.Seconds()*1000)
		})
	}
	messages.Wait()
}
