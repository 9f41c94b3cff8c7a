package e2e

import (
	byteorder "encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/tools/localcluster"
)

// A CRC is the same for all messages of one length that end in their own CRC, so it cannot tell such events apart.
func TestAnEventThatEndsInItsOwnChecksumIsNotTakenForARetryOfAnother(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	checked := func(text string) []byte {
		return byteorder.LittleEndian.AppendUint32([]byte(text), crc32.Checksum([]byte(text), crc32.MakeTable(crc32.Castagnoli)))
	}
	producer := routeTo(t, cluster.Running()[0])
	producer.want(ctx, t, inSequence(0, checked("pay Ann 100")), 0, nil)
	producer.want(ctx, t, inSequence(0, checked("pay Bob 250")), -1, kerr.OutOfOrderSequenceNumber)
}
