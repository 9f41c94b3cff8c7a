package format

import (
	"slices"
	"time"
)

// A Stay is a topic's time in the trash, in Unix milliseconds by the store's clock. A topic that is not there has the zero Stay.
type Stay struct{ FromMillis, UntilMillis int64 }

func (e *Encoder) stay(s Stay) {
	e.Uint(uint64(s.FromMillis))
	e.Uint(uint64(s.UntilMillis))
}

func (d *Decoder) stay() Stay { return Stay{d.Uint62(), d.Uint62()} }

// taggedStays has one for each of a checkpoint's topics.
func taggedStays(tag uint64, topics []CatalogTopic) tagged {
	field := tagged{tag: tag, feature: Undelete, set: slices.ContainsFunc(topics, func(t CatalogTopic) bool { return t.Stay != Stay{} })}
	field.encode = func(e *Encoder) {
		for _, t := range topics {
			e.stay(t.Stay)
		}
	}
	field.decode = func(d *Decoder) {
		for i := range topics {
			topics[i].Stay = d.stay()
		}
	}
	return field
}

// A Trash is all the cluster's topics that are deleted and not yet purged, in order. Nobody changes one.
// A lane keeps their partitions, but takes no append for them and serves no read.
type Trash []TopicID

func (t Trash) Has(topic TopicID) bool {
	if len(t) == 0 {
		return false
	}
	_, found := slices.BinarySearch(t, topic)
	return found
}

// taggedTrash stores the steps between the ids, which take a byte each, since every placement has them all.
func taggedTrash(tag uint64, trash *Trash) tagged {
	field := tagged{tag: tag, feature: Undelete, set: len(*trash) > 0}
	field.encode = func(e *Encoder) {
		var last TopicID
		EncodeList(e, *trash, func(e *Encoder, id TopicID) {
			e.Topic(id - last)
			last = id
		})
	}
	field.decode = func(d *Decoder) {
		var last TopicID
		*trash = DecodeList(d, func(d *Decoder) TopicID {
			id := last + d.Topic()
			if id <= last {
				d.Fail("has the trash out of order")
			}
			last = id
			return id
		})
	}
	return field
}

// TrashTag is a tagged field of Kafka's DeleteTopics, like [StatusTag]. A request has a [TrashRequest] under it as JSON, and gets
// a [TrashResponse]. It names no topic in Kafka's own fields, so a broker that does not know the tag does nothing.
const TrashTag = 0x444d

// A TrashRequest with no Action only lists the trash.
type TrashRequest struct {
	Action TrashAction `json:"action,omitempty"`
	Topic  TopicID     `json:"id,omitempty"`
	// Name is the one to restore the topic under. It narrows a listing to the topics that had it.
	Name string `json:"name,omitempty"`
}

type TrashAction string

const (
	Restore TrashAction = "undelete"
	Purge   TrashAction = "purge"
)

// A TrashResponse has one of Kafka's error codes, or else what was listed, with the latest deletion first.
type TrashResponse struct {
	ErrorCode    int16          `json:"error_code"`
	ErrorMessage string         `json:"error_message,omitempty"`
	Topics       []TrashedTopic `json:"topics"`
}

type TrashedTopic struct {
	Name       string    `json:"topic"`
	ID         TopicID   `json:"id"`
	Partitions int32     `json:"partitions"`
	DeletedAt  time.Time `json:"deleted_at"`
	KeptUntil  time.Time `json:"kept_until"`
	// UUID is what Kafka calls the topic's id, as its tools print that.
	UUID string `json:"uuid"`
}
