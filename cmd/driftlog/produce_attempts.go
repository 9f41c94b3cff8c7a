package main

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A denial is true only of the attempt that it answers. An earlier one may have been stored, before its user lost the right.

var errSentBefore = errors.New("an earlier attempt may have stored it")

func denied(err error) bool {
	return errors.Is(err, kerr.TopicAuthorizationFailed) || errors.Is(err, kerr.ClusterAuthorizationFailed)
}

// attempts counts the requests of one flush that can be denied, from its first Produce on.
// The client does not say which batches it has sent again, so a denial is certain only if it answers that first.
type attempts struct{ atomic.Int64 }

func (a *attempts) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key := kmsg.Key(key); key == kmsg.Produce || a.Load() > 0 && (key == kmsg.Metadata || key == kmsg.InitProducerID) {
		a.Add(1)
	}
}
