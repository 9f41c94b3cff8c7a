package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// manyConnections holds 15,000 connections to one node, has them all reconnect at once a few
// times, and then goes past the node's limit on open files.
func manyConnections(ctx context.Context, r *rig) error {
	const fileLimit, clients, tooMany, partitions, storms = 20_000, 15_000, 19_500, 8, 4
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fileLimit, Max: fileLimit}); err != nil {
		return err
	}
	if err := r.start(ctx, 2); err != nil {
		return err
	}
	if err := r.createTopic(ctx, partitions); err != nil {
		return err
	}
	node := r.Nodes()[0]
	idle := scrape(node).sum(residentSeries)
	for range storms {
		began := time.Now()
		conns := connectAtOnce(node.KafkaAddr, clients)
		took, kilobytes := time.Since(began).Round(time.Millisecond), (scrape(node).sum(residentSeries)-idle)/clients/1000
		r.target(len(conns) == clients && kilobytes <= 16, "all, for 16 KB",
			"%d of %d were answered in %v, for %.1f KB of resident memory each", len(conns), clients, took, kilobytes)
		hangUp(conns)
	}

	conns := connectAtOnce(node.KafkaAddr, tooMany)
	defer hangUp(conns)
	takeovers, began := r.logged(takeoverLogged), time.Now()
	err := r.client.ProduceSync(ctx, onePerPartition(partitions)...).FirstErr()
	took := time.Since(began).Round(time.Millisecond)
	sleep(ctx, 5*time.Second)
	members, takeovers := scrape(node).sum("driftlog_members"), r.logged(takeoverLogged)-takeovers
	r.target(members == 2 && takeovers == 0, "it keeps working",
		"%d of %d were served at the limit; an earlier client's appends took %v; the node reaches %.0f members; %d takeovers",
		len(conns), tooMany, took, members, takeovers)
	return err
}

// connectAtOnce returns the connections on which a new client's first requests were answered.
func connectAtOnce(address string, count int) (conns []net.Conn) {
	var mu sync.Mutex
	var connecting sync.WaitGroup
	for range count {
		connecting.Go(func() {
			conn, err := net.DialTimeout("tcp", address, patience)
			if err != nil {
				return
			}
			if ask(conn, &kmsg.ApiVersionsRequest{}) != nil || ask(conn, &kmsg.MetadataRequest{Version: 1}) != nil {
				conn.Close()
				return
			}
			mu.Lock()
			defer mu.Unlock()
			conns = append(conns, conn)
		})
	}
	connecting.Wait()
	return conns
}

func ask(conn net.Conn, request kmsg.Request) error {
	conn.SetDeadline(time.Now().Add(patience))
	if _, err := conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, request, 0)); err != nil {
		return err
	}
	var length uint32
	if err := binary.Read(conn, binary.BigEndian, &length); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, conn, int64(length))
	return err
}

// hangUp resets the connections, so that their ports are free at once for the next.
func hangUp(conns []net.Conn) {
	for _, conn := range conns {
		_ = conn.(*net.TCPConn).SetLinger(0)
		conn.Close()
	}
}
