// Package trash is a Kafka client's way to the topics that a Driftlog cluster has deleted and not yet purged.
package trash

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

// timeout allows for the wait before a topic can have another name.
const timeout = time.Minute

var ErrUnsupported = errors.New("this broker keeps no deleted topics: it is not Driftlog, or is an earlier build")

// A Refusal is the cluster's. It wraps one of package kerr's errors.
type Refusal struct {
	code    int16
	message string
}

func (r Refusal) Error() string { return r.message }
func (r Refusal) Unwrap() error { return kerr.ErrorForCode(r.code) }

// List returns the topics that had a name, or all if that is empty, with the latest deletion first.
func List(ctx context.Context, client kmsg.Requestor, name string) ([]format.TrashedTopic, error) {
	return ask(ctx, client, format.TrashRequest{Name: name})
}

// Find returns the topic that Kafka's protocol knew by a name and a UUID, or nil if it is not in the trash.
func Find(ctx context.Context, client kmsg.Requestor, name string, uuid [16]byte) (*format.TrashedTopic, error) {
	topics, err := List(ctx, client, name)
	if i := slices.IndexFunc(topics, func(t format.TrashedTopic) bool { return t.UUID == base64.RawURLEncoding.EncodeToString(uuid[:]) }); i >= 0 {
		return &topics[i], nil
	}
	return nil, err
}

// Restore and Purge may be repeated.

func Restore(ctx context.Context, client kmsg.Requestor, id format.TopicID, name string) error {
	_, err := ask(ctx, client, format.TrashRequest{Action: format.Restore, Topic: id, Name: name})
	return err
}

func Purge(ctx context.Context, client kmsg.Requestor, id format.TopicID) error {
	_, err := ask(ctx, client, format.TrashRequest{Action: format.Purge, Topic: id})
	return err
}

func ask(ctx context.Context, client kmsg.Requestor, question format.TrashRequest) ([]format.TrashedTopic, error) {
	req := kmsg.NewPtrDeleteTopicsRequest()
	req.TimeoutMillis = int32(timeout.Milliseconds())
	encoded, _ := json.Marshal(question) // strings and numbers always encode
	req.UnknownTags.Set(format.TrashTag, encoded)
	resp, err := req.RequestWith(ctx, client)
	if err != nil {
		return nil, err
	}
	var answer format.TrashResponse
	err = ErrUnsupported
	resp.UnknownTags.Each(func(tag uint32, value []byte) {
		if tag == format.TrashTag {
			err = json.Unmarshal(value, &answer)
		}
	})
	if err == nil && answer.ErrorCode != 0 {
		err = Refusal{answer.ErrorCode, answer.ErrorMessage}
	}
	return answer.Topics, err
}
