package api

import (
	"errors"
	"fmt"
	"io"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// A Produce request may be larger than all the node's memory for requests. If its connection were
// closed, the client would send it again for ever. So it is read as a stream, and the batches for which
// there is no room are skipped. One that could never fit is refused for good, and the others are to be retried.

var errNoRoom = errors.New("the request is too large for this node's memory: send this batch again")

// Abridge returns a Produce request in which the batches that were skipped are empty.
func (c *call) Abridge(frame *io.LimitedReader) (request []byte, err error) {
	if request, c.leftOut, err = wire.AbridgeProduce(frame, c.conn.server.transport.MaxCost(), mostEntries); err != nil {
		return nil, fmt.Errorf("a Produce request that is too large for this node's memory: %w", err)
	}
	return request, nil
}

func (c *conn) refuseLeftOut(topic *catalog.Topic, bytes int) error {
	switch limit := c.server.transport.MaxCost(); {
	case bytes > topic.Settings.MaxBatchBytes:
		return batch.TooLarge(bytes, topic.Settings.MaxBatchBytes)
	case bytes > limit:
		c.server.transport.Warn("refusing a batch that is too large for this node's memory: raise --memory, or lower the topic's max.message.bytes",
			"topic", topic.Name, "bytes", bytes, "limit", limit, "client", c.Host())
		return compat.Refuse(kerr.MessageTooLarge.Code, fmt.Sprintf("batch is larger than this node has memory for: %d > %d", bytes, limit))
	}
	return errNoRoom
}
