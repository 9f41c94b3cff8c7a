package chaos

import (
	"crypto/tls"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// The tap records only the error codes that the features' clients get, which protocols their transactions and groups use, and whether over TLS.

var (
	// The successes of notableKeys are recorded too.
	notableKeys = []kmsg.Key{kmsg.InitProducerID, kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.EndTxn, kmsg.ConsumerGroupHeartbeat}
	featureKeys = append([]kmsg.Key{kmsg.Produce, kmsg.TxnOffsetCommit}, notableKeys...)
)

func (t *tap) awaitCodes(key kmsg.Key, version int16, correlation int32, client string) {
	if !slices.Contains(featureKeys, key) {
		return
	}
	q := question{key.Request(), history.Entry{
		Kind: history.Answered, Client: client, Conn: t.id, Asked: t.session.Now() - t.held, Text: key.Name(), Value: int64(version),
	}}
	q.SetVersion(version)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting[correlation] = q
}

func (t *tap) recordCodes(q question, response kmsg.Response) {
	codes := codesIn(response)
	slices.Sort(codes)
	for _, code := range slices.Compact(codes) {
		if code != 0 || slices.Contains(notableKeys, kmsg.Key(q.Key())) {
			t.recordCode(q, code)
		}
	}
}

func (t *tap) recordCode(q question, code int16) {
	q.entry.Code, q.entry.Node = code, t.session.nodeAt(t.address)
	q.entry.ByDoor = t.session.isDoor(t.address)
	_, q.entry.TLS = t.Conn.(*tls.Conn)
	t.session.Record(q.entry)
}

func codesIn(response kmsg.Response) (codes []int16) {
	switch response := response.(type) {
	case *kmsg.InitProducerIDResponse:
		return []int16{response.ErrorCode}
	case *kmsg.AddOffsetsToTxnResponse:
		return []int16{response.ErrorCode}
	case *kmsg.EndTxnResponse:
		return []int16{response.ErrorCode}
	case *kmsg.ConsumerGroupHeartbeatResponse:
		return []int16{response.ErrorCode}
	case *kmsg.ProduceResponse:
		for _, p := range appended(response) {
			codes = append(codes, p.ErrorCode)
		}
	case *kmsg.AddPartitionsToTxnResponse:
		for _, topic := range response.Topics {
			for _, p := range topic.Partitions {
				codes = append(codes, p.ErrorCode)
			}
		}
	case *kmsg.TxnOffsetCommitResponse:
		for _, topic := range response.Topics {
			for _, p := range topic.Partitions {
				codes = append(codes, p.ErrorCode)
			}
		}
	}
	return codes
}
