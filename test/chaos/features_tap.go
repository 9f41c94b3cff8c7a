package chaos

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// The tap records only the error codes that the features' clients get, and which protocol ends their transactions.

var transactionKeys = []kmsg.Key{kmsg.Produce, kmsg.InitProducerID, kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.TxnOffsetCommit, kmsg.EndTxn}

func (t *tap) awaitCodes(key kmsg.Key, version int16, correlation int32, client string) {
	if !slices.Contains(transactionKeys, key) {
		return
	}
	q := question{key.Request(), history.Entry{
		Kind: history.Answered, Client: client, Conn: t.id, Asked: t.session.Now(), Text: key.Name(), Value: int64(version),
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
		if code != 0 || q.Key() == kmsg.EndTxn.Int16() || q.Key() == kmsg.InitProducerID.Int16() {
			t.recordCode(q, code)
		}
	}
}

func (t *tap) recordCode(q question, code int16) {
	q.entry.Code, q.entry.Node = code, t.session.nodeAt(t.address)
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
