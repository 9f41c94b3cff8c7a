// Command franz copies payments in a consume-transform-produce loop. It aborts every seventh transaction, and does that work again.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// stockTimeout is the client's own for a transaction.
const stockTimeout = 40 * time.Second

func main() {
	for {
		// A session fails if it happens to ask a dead node for its coordinator twice in a row, or has asked a frozen one for 30 s.
		err := runSession(context.Background())
		if !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, os.ErrDeadlineExceeded) {
			log.Fatal(err)
		}
		log.Print("starting a new session: ", err)
	}
}

func runSession(ctx context.Context) error {
	session, err := kgo.NewGroupTransactSession(
		kgo.SeedBrokers(strings.Split(os.Args[1], ",")...), kgo.TransactionalID(os.Args[2]),
		kgo.TransactionTimeout(time.Minute), // as in the other clients
		kgo.Dialer(dial),
		kgo.ConsumerGroup("app"), kgo.ConsumeTopics("payments"), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, func() string { return time.Now().Format("15:04:05.000 ") })),
	)
	if err != nil {
		return err
	}
	defer session.Close()
	for transaction := 1; ; transaction++ {
		payments := session.PollFetches(ctx)
		payments.EachError(func(_ string, _ int32, err error) { log.Print(err) })
		var copies []*kgo.Record
		for payment := range payments.RecordsAll() {
			copies = append(copies, &kgo.Record{Topic: "copies", Key: bytes.Fields(payment.Value)[1], Value: payment.Value})
		}
		if err := session.Begin(); err != nil {
			return err
		}
		began := time.Now()
		err := session.ProduceSync(ctx, copies...).FirstErr()
		if err != nil {
			log.Print("must abort: ", err)
		}
		if _, err := session.End(ctx, err == nil && transaction%7 != 0); err != nil {
			return err
		}
		if took := time.Since(began); took > stockTimeout {
			log.Print("outlasted the stock timeout: ", took)
		}
	}
}

// dial is the client's own, but for the text of a timeout.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn}, nil
}

// A watchedConn says if a timeout was not the node's doing. A process that wakes from a freeze may see its deadline before its answer.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.answerWaits() {
		err = fmt.Errorf("%w, with its answer waiting", err)
	}
	return n, err
}

func (c watchedConn) answerWaits() (waits bool) {
	socket, err := c.Conn.(syscall.Conn).SyscallConn()
	return err == nil && socket.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) // which does not block
		waits = err == nil && n > 0
	}) == nil && waits
}
