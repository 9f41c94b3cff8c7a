package format

import (
	"fmt"
	"math"
)

// The audit log is a chain of its own, which no lane and no earlier build reads. Clients see it as a topic.
const (
	AuditTopic = "__driftlog_audit"
	// AuditTopicID is given to no other topic. Groups' commits are stored under it.
	AuditTopicID TopicID = math.MaxInt32
)

// AuditPartition is that topic's only one.
var AuditPartition = Partition{Topic: AuditTopicID}

// An AuditSlot is one link of the audit log: the records that one process wrote at once.
type AuditSlot struct {
	// First is the offset of its first record, and is in its key. The next slot's key has its End.
	First int64
	Nonce Nonce
	// Millis is when it was written. It never falls from one slot to the next.
	Millis int64
	// Records are JSON. There is at least one.
	Records [][]byte
}

// End is the offset after its last record.
func (s *AuditSlot) End() int64 { return s.First + int64(len(s.Records)) }

func (s *AuditSlot) Encode() []byte {
	e := Begin(KindAudit, 0)
	e.Uint(uint64(s.First))
	e.Raw(s.Nonce[:])
	e.Int(s.Millis)
	EncodeList(e, s.Records, (*Encoder).Bytes)
	return e.Object()
}

func DecodeAuditSlot(object []byte) (*AuditSlot, error) {
	d, err := Unwrap(object, KindAudit)
	if err != nil {
		return nil, err
	}
	s := &AuditSlot{d.Uint62(), d.Nonce(), d.Int(), DecodeList(d, (*Decoder).Bytes)}
	if d.tagged(nil); len(s.Records) == 0 {
		d.Fail("has no records")
	}
	return s, d.Finish()
}

// AuditKey is for the slot that begins at an offset.
func AuditKey(first int64) string { return fmt.Sprintf("%s%019d", AuditPrefix, math.MaxInt64-first) }

// ParseAuditKey is the inverse of AuditKey.
func ParseAuditKey(key string) (first int64, err error) {
	if _, err := fmt.Sscanf(key, AuditPrefix+"%d", &first); err != nil || first < 0 || key != AuditKey(math.MaxInt64-first) {
		return 0, strayKey(key)
	}
	return math.MaxInt64 - first, nil
}
