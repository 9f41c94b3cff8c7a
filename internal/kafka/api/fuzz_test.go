package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/transport"
)

// FuzzConnection sends a server anything, as one frame. The harness checks that no memory leaks.
func FuzzConnection(f *testing.F) {
	for _, a := range servedAPIs() {
		for _, version := range []int16{a.minVersion, a.maxVersion} {
			req := a.key.Request()
			req.SetVersion(version)
			f.Add(frameOf(req, 1)[transport.SizeBytes:])
		}
	}
	for _, req := range []kmsg.Request{
		produceRequest(13, "events", eventOf(10)), incremental(0, 0, map[int32]int64{0: 0, 9: 0}), metadataRequest(12, "events"),
		commitRequest(9, "events", 1),
		&kmsg.JoinGroupRequest{Version: 3, Group: ledger, SessionTimeoutMillis: 10_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}},
		&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: ledger, MemberID: "a", RebalanceTimeoutMillis: 1, SubscribedTopicRegex: new("e.*"), Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{}},
		&kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: 2, ResourceName: "events"}}},
		&kmsg.CreateTopicsRequest{Version: 7, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1}}},
	} {
		f.Add(frameOf(req, 1)[transport.SizeBytes:])
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dial()
			go io.Copy(io.Discard, c)
			frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)
			c.Write(bytes.Repeat(frame, 2))
			time.Sleep(time.Second)
			s.dial().send(kmsg.NewPtrApiVersionsRequest())
		})
	})
}
