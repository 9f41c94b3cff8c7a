// Sockets measures a network with nothing else on it, to tell its limits from Driftlog's.
// Start it on each machine at about the same time. Each takes in whatever comes, and sends as fast
// as it can to the addresses that it is given. See journal/kestrel-runs.md.
package main

import (
	"fmt"
	"log"
	"net"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
)

// settleTime is left out at both ends, when not every machine is running.
const settleTime = 3 * time.Second

var sent, received atomic.Int64

func main() {
	listen := pflag.String("listen", ":9100", "where to take bytes in")
	peers := pflag.StringSlice("to", nil, "where to send them, over one connection each")
	duration := pflag.Duration("duration", 5*time.Second, "how long to measure")
	writeBytes := pflag.Int("write-bytes", 256<<10, "the size of each write")
	pflag.Parse()

	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	go accept(listener)
	for _, peer := range *peers {
		go send(peer, make([]byte, *writeBytes))
	}
	time.Sleep(settleTime)
	sent.Store(0)
	received.Store(0)
	time.Sleep(*duration)
	perSecond := func(bytes int64) float64 { return float64(bytes) / 1e6 / duration.Seconds() }
	fmt.Printf("sent %.0f MB/s, received %.0f MB/s\n", perSecond(sent.Load()), perSecond(received.Load()))
	time.Sleep(settleTime)
}

func accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go repeat(conn.Read, make([]byte, 1<<20), &received)
	}
}

func send(peer string, buffer []byte) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		if conn, err := net.Dial("tcp", peer); err == nil {
			repeat(conn.Write, buffer, &sent)
			conn.Close()
		}
	}
}

func repeat(transfer func([]byte) (int, error), buffer []byte, total *atomic.Int64) {
	for {
		n, err := transfer(buffer)
		if total.Add(int64(n)); err != nil {
			return
		}
	}
}
