package main

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// A scriptedBroker refuses each Produce with the next of its errors, and hangs up for nil.
type scriptedBroker struct {
	net.Listener
	script chan *kerr.Error
}

func (b scriptedBroker) serve(conn net.Conn) {
	defer conn.Close()
	for size := int32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
		frame := make([]byte, size)
		if _, err := io.ReadFull(conn, frame); err != nil {
			return
		}
		resp := kmsg.ResponseForKey(int16(binary.BigEndian.Uint16(frame)))
		resp.SetVersion(int16(binary.BigEndian.Uint16(frame[2:])))
		switch resp := resp.(type) {
		case *kmsg.ApiVersionsResponse:
			kversion.V2_1_0().EachMaxKeyVersion(func(key, version int16) {
				resp.ApiKeys = append(resp.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key, MaxVersion: version})
			})
		case *kmsg.MetadataResponse:
			resp.Brokers = []kmsg.MetadataResponseBroker{{Host: "127.0.0.1", Port: int32(b.Addr().(*net.TCPAddr).Port)}}
			resp.Topics = []kmsg.MetadataResponseTopic{{Topic: new("paid"), Partitions: make([]kmsg.MetadataResponseTopicPartition, 1)}}
		case *kmsg.InitProducerIDResponse:
			resp.ProducerID = 1
		case *kmsg.ProduceResponse:
			refusal := <-b.script
			if refusal == nil {
				return
			}
			resp.Topics = []kmsg.ProduceResponseTopic{{Topic: "paid", Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: refusal.Code}}}}
		}
		answer := resp.AppendTo(frame[4:8:8])
		conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(answer))), answer...))
	}
}

func TestADenialOfARetryLeavesItsLineInDoubt(t *testing.T) {
	denial := kerr.TopicAuthorizationFailed
	for name, script := range map[string][]*kerr.Error{"at once": {denial}, "after a lost ack": {nil, denial}, "after a timeout": {kerr.RequestTimedOut, denial}} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			broker := scriptedBroker{listener, make(chan *kerr.Error, len(script))}
			for _, step := range script {
				broker.script <- step
			}
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go broker.serve(conn)
				}
			}()
			producer := roundProducer{batchBytes: 1000, clients: map[int]*kgo.Client{}, connect: func(options ...kgo.Opt) (*kgo.Client, error) {
				return kgo.NewClient(append(options, kgo.SeedBrokers(listener.Addr().String()), kgo.MaxVersions(kversion.V2_1_0()),
					kgo.ManualFlushing(), kgo.AllowIdempotentProduceCancellation(), kgo.MetadataMinAge(100*time.Millisecond))...)
			}}
			defer producer.close()
			l := &line{number: 1, record: kgo.Record{Topic: "paid"}}
			if producer.send(t.Context(), []*line{l}); !denied(l.err) || surelyNotStored(l.err) != (len(script) == 1) {
				t.Errorf("surely not stored: %t, with %v", surelyNotStored(l.err), l.err)
			}
		})
	}
}
