package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	maxRoundLines = 100_000
	maxRoundBytes = 16 << 20
	// interruptGrace is how long events that are on their way get for their acks, after Ctrl-C.
	interruptGrace = 2 * time.Second
)

var (
	errNotSent     = errors.New("not sent")
	errInterrupted = errors.New("interrupted")
	errNoAnswer    = fmt.Errorf(`the cluster has acknowledged nothing for %v; see "driftlog status"`, clientPatience)
)

// A line is one event of the input, and what became of it.
type line struct {
	number int
	record kgo.Record
	bytes  int   // at least what a batch with only this event takes
	err    error // nil once it is stored
}

// refusedForContent is true of an error that condemns a whole batch, when one event or the batch's size is to blame.
func refusedForContent(err error) bool {
	return errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge) || errors.Is(err, kerr.InvalidRecord)
}

// surelyNotStored is false of a timeout, and of anything else that leaves the outcome open.
func surelyNotStored(err error) bool {
	return err == errNotSent || refusedForContent(err) || errors.Is(err, kerr.InvalidTimestamp) ||
		denied(err) && !errors.Is(err, errSentBefore)
}

// A lineSender stores lines in rounds, and knows the outcome of each round before it begins the next.
// So it can send a refused batch again in smaller pieces, in order, until one line is left to blame.
type lineSender struct {
	// send gives each line of a round its outcome.
	send func(ctx context.Context, round []*line)
	// safeBytes is the size up to which the topic is thought to take a line, and takesKeyless says that it has taken one without a key.
	safeBytes    int
	takesKeyless bool
	roundLines   int
}

// doubts is true of a line that goes in a round of its own, so that if it is refused no later line has been stored.
func (s *lineSender) doubts(l *line) bool {
	return l.bytes > s.safeBytes || l.record.Key == nil && !s.takesKeyless
}

// store returns the first line that it could not store, or nil. It sends nothing after that.
func (s *lineSender) store(ctx context.Context, lines []*line) (failed *line) {
	for waiting := slices.Clone(lines); len(waiting) > 0; {
		if ctx.Err() != nil {
			return waiting[0]
		}
		round := waiting[:min(len(waiting), s.roundLines)]
		if doubted := slices.IndexFunc(round, s.doubts); doubted >= 0 {
			round = round[:max(doubted, 1)]
		}
		s.send(ctx, round)
		var refused []*line
		for _, l := range round {
			switch {
			case l.err == nil:
				s.takesKeyless = s.takesKeyless || l.record.Key == nil
			case len(round) > 1 && (l.err == errNotSent || refusedForContent(l.err)):
				refused = append(refused, l)
			default:
				return l
			}
		}
		waiting = waiting[len(round)-len(refused):]
		if copy(waiting, refused) > 0 {
			s.roundLines = max(len(refused)/2, 1)
		} else {
			s.roundLines = min(s.roundLines+s.roundLines/4+1, maxRoundLines)
		}
	}
	return nil
}

// A roundProducer sends rounds to a cluster.
type roundProducer struct {
	connect func(...kgo.Opt) (*kgo.Client, error)
	// batchBytes bounds a batch, unless its one event is larger. Then loneBytes does, since compression may make it fit.
	batchBytes, loneBytes int
	clients               map[int]*kgo.Client // by their bound
	attempts              attempts
}

func (p *roundProducer) send(ctx context.Context, round []*line) {
	for _, l := range round {
		l.err = errNotSent
	}
	bound := p.batchBytes
	if round[0].bytes > bound {
		bound = p.loneBytes
	}
	if p.clients[bound] == nil {
		client, err := p.connect(kgo.ProducerBatchMaxBytes(int32(bound)), kgo.WithHooks(&p.attempts))
		if err != nil {
			round[0].err = err
			return
		}
		p.clients[bound] = client
		// A client that has yet to learn the partitions sends while it still fills batches, so a line could overtake a refused one.
		if !p.flush(ctx, client, round[:1]) {
			return
		}
		round = round[1:]
	}
	p.flush(ctx, p.clients[bound], round)
}

// flush reports whether all lines were stored. If not, the next round has new clients, and so no sequence is used twice.
func (p *roundProducer) flush(ctx context.Context, client *kgo.Client, lines []*line) bool {
	if ctx.Err() != nil {
		return false
	}
	patient, heard, stop := whileAnswersCome(ctx)
	defer stop()
	var answered sync.WaitGroup
	answered.Add(len(lines))
	p.attempts.Store(0)
	for _, l := range lines {
		client.Produce(context.Background(), new(l.record), func(r *kgo.Record, err error) {
			if l.err = err; err == nil {
				l.record.Partition, l.record.Offset = r.Partition, r.Offset
			} else if denied(err) && p.attempts.Load() > 1 {
				l.err = fmt.Errorf("%w (%w)", err, errSentBefore)
			}
			heard()
			answered.Done()
		})
	}
	if client.Flush(patient) != nil {
		p.close() // which answers the rest
		answered.Wait()
		for _, l := range lines {
			if errors.Is(l.err, kgo.ErrClientClosed) {
				l.err = errNoAnswer
			}
		}
		return false
	}
	answered.Wait()
	if slices.ContainsFunc(lines, func(l *line) bool { return l.err != nil }) {
		p.close()
		return false
	}
	return true
}

// whileAnswersCome returns a context that ends once heard has not been called for clientPatience, or interruptGrace after ctx.
// A round as a whole has no time limit: in small batches, or over a slow link, a healthy one takes minutes.
func whileAnswersCome(ctx context.Context) (patient context.Context, heard, stop func()) {
	patient, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	forget := context.AfterFunc(ctx, func() { time.AfterFunc(interruptGrace, giveUp) })
	var silence atomic.Int64
	go func() {
		defer giveUp()
		for silence.Add(int64(time.Second)) <= int64(clientPatience) {
			select {
			case <-patient.Done():
				return
			case <-time.After(time.Second):
			}
		}
	}()
	return patient, func() { silence.Store(0) }, func() { forget(); giveUp() }
}

func (p *roundProducer) close() {
	for _, client := range p.clients {
		client.Close()
	}
	clear(p.clients)
}
