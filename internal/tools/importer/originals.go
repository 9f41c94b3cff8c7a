package importer

import (
	"context"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// originals has the id of each topic of the source that is being copied.
//
// Events, starts and commits are asked for by name, and a name may pass to a new topic at any moment. So none of them is used
// until the source has said, afterwards, that the name still has that id. Before Kafka 2.8 all ids are zero, and tell nothing.
type originals struct{ ids sync.Map }

func (o *originals) note(name string, id [16]byte) { o.ids.Store(name, id) }

func (o *originals) replaced(name string, id [16]byte) bool {
	original, known := o.ids.Load(name)
	return known && original != id
}

// confirm returns nil if what has been read of some places was of the originals. It should ask the broker that gave that, since another may lag.
func (l *link) confirm(ctx context.Context, from kmsg.Requestor, places []place) error {
	if l.originals == nil || len(places) == 0 {
		return nil
	}
	resp, err := l.metadataFrom(ctx, from, topicsOf(places))
	if err != nil {
		return err
	}
	for _, topic := range resp.Topics {
		if err := l.failure(*topic.Topic, topic.ErrorCode, nil); err != nil {
			return err
		} else if l.originals.replaced(*topic.Topic, topic.TopicID) {
			return refuse("topic %s has been deleted and made again in the source, and the target has the earlier topic of that name: delete it from the target, or leave it out", *topic.Topic)
		}
	}
	return nil
}
