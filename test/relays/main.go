//go:build linux

// Relays measures what a relay costs: processor time and memory for a connection, a request and a GB, and the time
// that it adds. It plays both the clients and a node, and starts the relay between them. See journal/door-relay.md.
//
//	go run ./test/relays -- ./driftlog door --listen 127.0.0.1:26000 --nodes 127.0.0.1:25999
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"

	"driftlog/internal/door/protocol"
)

const requestBytes, answerBytes, fetchBytes = 1100, 60, 1 << 20

var (
	nodeAddress = pflag.String("node", "127.0.0.1:25999", "where to play the node")
	doorAddress = pflag.String("door", "127.0.0.1:26000", "where the relay listens")
	connections = pflag.Int("connections", 4000, "how many clients")
	rates       = pflag.IntSlice("rates", []int{4000, 40000}, "requests a second, for each step")
	span        = pflag.Duration("for", 2*time.Second, "the length of each step")
	noise       = make([]byte, fetchBytes)
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	pflag.Parse()
	go playNode(must(net.Listen("tcp", *nodeAddress)))
	pid := os.Getpid()
	if pflag.NArg() == 0 { // no relay, to see what the rest takes
		doorAddress = nodeAddress
	} else {
		relay := exec.Command(pflag.Arg(0), pflag.Args()[1:]...)
		relay.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(0, relay.Start())
		pid = relay.Process.Pid
		time.Sleep(time.Second)
	}
	resident := func() int { return must(must(procfs.NewProc(pid)).Stat()).ResidentMemory() }

	clients, before := make([]net.Conn, *connections), resident()
	spent := timed(pid, func() {
		for i := range clients {
			clients[i] = dial()
			ask(clients[i], answerBytes, make([]byte, requestBytes))
		}
	})
	fmt.Printf("connection: %v, %.1f KB", (spent / time.Duration(len(clients))).Round(time.Microsecond), float64(resident()-before)/1e3/float64(len(clients)))
	for _, rate := range *rates {
		var took []time.Duration
		spent = timed(pid, func() { took = requests(clients, rate) })
		fmt.Printf(" | %d/s: %.1f µs, p50 %v p99 %v", rate, spent.Seconds()*1e6/float64(len(took)),
			took[len(took)/2].Round(time.Microsecond), took[len(took)*99/100].Round(time.Microsecond))
	}
	var gb float64
	spent = timed(pid, func() { gb = fetches(clients[:16]) })
	fmt.Printf(" | GB: %.2f s, at %.1f GB/s | %d MB\n", spent.Seconds()/gb, gb/span.Seconds(), resident()/1e6)
}

// timed is the processor time that a process spends during f.
func timed(pid int, f func()) time.Duration {
	read := func() (total time.Duration) {
		for _, file := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
			var ran time.Duration
			text, _ := os.ReadFile(file) // the thread may have ended
			fmt.Sscan(string(text), &ran)
			total += ran
		}
		return total
	}
	before := read()
	f()
	return read() - before
}

func dial() net.Conn {
	conn := must(net.Dial("tcp", *doorAddress))
	conn.(*net.TCPConn).SetLinger(0)
	if doorAddress == nodeAddress {
		must(conn.Write(make([]byte, protocol.PrefixBytes)))
	}
	return conn
}

// ask sends a request that says how long its answer is to be.
func ask(conn net.Conn, size int, buffer []byte) {
	binary.BigEndian.PutUint32(buffer, uint32(size))
	must(conn.Write(buffer[:requestBytes]))
	must(io.ReadFull(conn, buffer[:size]))
}

// requests has the clients take even turns, and returns the round trips in order.
func requests(clients []net.Conn, rate int) []time.Duration {
	gap, began := time.Second/time.Duration(rate), time.Now().Add(100*time.Millisecond)
	took := make([]time.Duration, *span/gap)
	var wg sync.WaitGroup
	for i, conn := range clients {
		wg.Go(func() {
			buffer := make([]byte, requestBytes)
			for n := i; n < len(took); n += len(clients) {
				time.Sleep(time.Until(began.Add(time.Duration(n) * gap)))
				sent := time.Now()
				ask(conn, answerBytes, buffer)
				took[n] = time.Since(sent)
			}
		})
	}
	wg.Wait()
	slices.Sort(took)
	return took
}

func fetches(clients []net.Conn) (gb float64) {
	counts, end := make(chan int), time.Now().Add(*span)
	for _, conn := range clients {
		go func() {
			count, buffer := 0, make([]byte, fetchBytes)
			for ; time.Now().Before(end); count++ {
				ask(conn, fetchBytes, buffer)
			}
			counts <- count
		}()
	}
	for range clients {
		gb += float64(<-counts) * fetchBytes / 1e9
	}
	return gb
}

func playNode(listener net.Listener) {
	for {
		go serve(must(listener.Accept()))
	}
}

func serve(conn net.Conn) {
	defer conn.Close()
	var prefix [protocol.PrefixBytes]byte
	io.ReadFull(conn, prefix[:])
	if string(prefix[:]) == protocol.WatchPrefix {
		pings := protocol.NewReader[protocol.Ping](conn, protocol.MaxPingBytes)
		for ping, err := pings.Read(); err == nil; ping, err = pings.Read() {
			protocol.Write(conn, protocol.Report{Ping: ping.Number, Node: "only", Open: true, View: &protocol.View{Cluster: "relays"}})
		}
		return
	}
	protocol.ReadHeader(prefix, conn) // without a relay there is none
	for request := make([]byte, requestBytes); ; {
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		conn.Write(noise[:binary.BigEndian.Uint32(request)])
	}
}
