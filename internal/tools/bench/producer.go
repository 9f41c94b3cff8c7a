package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"
)

const (
	// connectsAtOnce spares the cluster a storm of connections that no workload asked for.
	connectsAtOnce = 256
	// napsPerLinger bounds how often a busy producer wakes. What that makes late is counted.
	napsPerLinger = 20
	// spareFiles are left for groups, meters and the store.
	spareFiles = 1000
	// tightIdleTimeout is how soon unused connections close when open files are short.
	tightIdleTimeout = 4 * time.Second
)

// A producer is one idempotent client with its own Poisson stream of events.
type producer struct {
	run      *run
	index    int
	client   Appender
	random   *rand.Rand
	sequence uint32
}

// An Appender is a franz-go client, a [lightProducer], or what [Target.NewProducer] gives.
// TryProduce never waits, and Close fails whatever is unanswered.
type Appender interface {
	TryProduce(context.Context, *kgo.Record, func(*kgo.Record, error))
	Close()
}

// An appendCall is an event on its way. They are pooled, buffers and callback included.
type appendCall struct {
	record   kgo.Record
	producer *producer
	due      time.Duration
	event    fingerprint
	promise  func(*kgo.Record, error)
}

var appendCalls sync.Pool

// connectProducers has each producer append one event, so that it has its metadata and producer
// id before the clock starts.
func (r *run) connectProducers(ctx context.Context, brokers int) error {
	var real, light []int
	for index := range r.Producers {
		if r.hasProducer(index) && r.isLight(index) {
			light = append(light, index)
		} else if r.hasProducer(index) {
			real = append(real, index)
		}
	}
	if err := r.connectLight(ctx, light); err != nil {
		return err
	}
	if r.NewProducer != nil {
		return r.connectOthers(ctx, real)
	}
	return r.connectReal(ctx, real, brokers)
}

func (r *run) connectOthers(ctx context.Context, indexes []int) error {
	for _, index := range indexes {
		client, err := r.NewProducer(r.topic, producerID(index))
		if err != nil {
			return err
		}
		r.newProducer(index, client).send(beforeLoad)
	}
	for r.waiting.Load() > 0 {
		if !sleep(ctx, pollInterval) {
			return fmt.Errorf("the producers' first appends got no answer: %w", ctx.Err())
		}
	}
	return nil
}

func (r *run) newProducer(index int, client Appender) *producer {
	p := &producer{run: r, index: index, client: client, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	r.producers = append(r.producers, p)
	return p
}

// producerID is a client id. Each client has its own, and so its own map.
func producerID(index int) string { return fmt.Sprint("producer-", index) }

func (r *run) connectLight(ctx context.Context, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	client, err := r.newClient()
	if err != nil {
		return err
	}
	context.AfterFunc(r.pollCtx, client.Close)
	swarm := newSwarm(r.Workload, r.topic, client, &r.setbacks)
	connecting, ctx := errgroup.WithContext(ctx)
	connecting.SetLimit(connectsAtOnce)
	for sharing := range slices.Chunk(indexes, r.Light.PerConnection) {
		shared := swarm.newClient(producerID(sharing[0]), r.seeds(r.ProducerDoors, sharing[0]/r.Light.PerConnection))
		for _, index := range sharing {
			light := &lightProducer{lightClient: shared, sequences: make([]int32, r.Partitions)}
			if light.lifetime = r.Light.Lifetime; light.lifetime > 0 {
				light.replaceAt = time.Now().Add(rand.N(light.lifetime))
			}
			p := r.newProducer(index, light)
			connecting.Go(func() error {
				if err := light.askForID(ctx); err != nil {
					return err
				}
				p.send(beforeLoad)
				return nil
			})
		}
	}
	return connecting.Wait()
}

func (r *run) connectReal(ctx context.Context, indexes []int, brokers int) error {
	options := []kgo.Opt{
		kgo.DefaultProduceTopic(r.topic),
		kgo.ProducerLinger(r.Linger),
		kgo.MaxBufferedRecords(max(1, r.MaxBufferedMiB<<20/r.EventBytes/max(1, len(indexes)))),
		kgo.WithHooks(&r.setbacks),
	}
	if !r.StockClients {
		options = append(options, kgo.ProducerBatchCompression(kgo.NoCompression()),
			kgo.RecordPartitioner(kgo.StickyKeyPartitioner(nil)), kgo.UnknownTopicRetries(-1))
	}
	if r.Compression != "" {
		options = append(options, kgo.ProducerBatchCompression(codecs[r.Compression]))
	}
	tight, err := filesAreTight(len(indexes), brokers)
	if err != nil {
		return err
	}
	if tight {
		options = append(options, kgo.ConnIdleTimeout(tightIdleTimeout))
	}
	connecting, connectCtx := errgroup.WithContext(ctx)
	connecting.SetLimit(connectsAtOnce)
	for _, index := range indexes {
		own := []kgo.Opt{kgo.ClientID(producerID(index)), kgo.SeedBrokers(r.seeds(r.ProducerDoors, index)...)}
		client, err := r.newClient(slices.Concat(options, r.transactionOptions(index), own)...)
		if err != nil {
			return err
		}
		p := r.newProducer(index, client)
		connecting.Go(func() error {
			_, err := p.transact(connectCtx, beforeLoad, 1)
			return err
		})
	}
	if err := connecting.Wait(); err != nil {
		return fmt.Errorf("the producers' first appends got no answer: %w", err)
	}
	if tight {
		r.logf("waiting for idle connections to close, to stay within the limit on open files")
		sleep(ctx, 2*tightIdleTimeout)
	}
	return nil
}

// filesAreTight reports whether producers must let go of their connections for metadata, of which
// franz-go opens about two beside the one to each broker for appends.
func filesAreTight(producers, brokers int) (bool, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return false, err
	}
	if needed := uint64(producers*max(brokers, 3) + spareFiles); needed > limit.Cur {
		return false, fmt.Errorf("%d producers and %d brokers need %d open files, and the limit is %d; try --set producers=N",
			producers, brokers, needed, limit.Cur)
	}
	return uint64(producers*(brokers+3)+spareFiles) > limit.Cur, nil
}

// generate sends each event when it is due. If it falls behind it skips nothing.
func (p *producer) generate(ctx context.Context) {
	r := p.run
	if r.Transactions.Events > 0 {
		p.generateTransactions(ctx)
		return
	}
	for due := p.after(0); due < r.end(); due = p.after(due) {
		now := r.now()
		for ; now < due && ctx.Err() == nil; now = r.now() {
			// Not sleep(ctx, ...): every producer would queue on the lock of the context's channel.
			time.Sleep(min(max(due-now, r.Linger/napsPerLinger), time.Second))
		}
		if ctx.Err() != nil {
			return
		}
		if noteLongest(&r.recentLateness, now-due); r.measures(due) {
			r.lateness.record(p.index, now-due)
		}
		p.send(due)
	}
}

func (p *producer) after(due time.Duration) time.Duration {
	// The rate is looked at again each step, or a producer would sleep through a rise in it.
	const step = 250 * time.Millisecond
	for events := p.random.ExpFloat64(); ; due += step {
		rate := p.run.rateAt(due) / float64(p.run.Producers)
		if wait := events / rate; wait <= step.Seconds() {
			return due + time.Duration(wait*float64(time.Second))
		}
		events -= rate * step.Seconds()
	}
}

func (p *producer) send(due time.Duration) {
	call, _ := appendCalls.Get().(*appendCall)
	if call == nil || len(call.record.Value) != p.run.EventBytes {
		call = &appendCall{record: kgo.Record{Value: make([]byte, p.run.EventBytes)}}
		call.promise = call.finish
	}
	key := strconv.AppendInt(call.record.Key[:0], int64(p.run.keys.draw(p.random)), 10)
	call.record = kgo.Record{Key: key, Value: call.record.Value}
	p.sequence++
	stamp{uint32(p.index), p.sequence, due}.fill(call.record.Value, p.random.Uint64())
	if p.run.Events == Payments {
		makePayments(call.record.Value)
	}
	call.producer, call.due, call.event = p, due, fingerprintOf(&call.record)
	p.run.waiting.Add(1)
	p.client.TryProduce(context.Background(), &call.record, call.promise)
}

func (c *appendCall) finish(record *kgo.Record, err error) {
	r, latency := c.producer.run, forever
	if err == nil {
		now := r.now()
		latency = now - c.due
		r.acked.Add(1)
		if gap := r.checker.ack(record, c.event, c.due, now); r.measures(c.due) {
			noteLongest(&r.longestAckGap, gap)
			if r.probeNext.Load() && r.probeNext.Swap(false) {
				r.startProbe(record, c.event)
			}
		}
	} else {
		r.failed.Add(1)
		r.clientErrors.add("append", err)
		if !errors.Is(err, kgo.ErrMaxBuffered) {
			r.checker.fail(c.event)
		}
	}
	r.recentAck.record(c.producer.index, latency)
	if c.due != beforeLoad && c.due < r.Workload.Start {
		r.startAck.record(c.producer.index, latency)
	}
	if r.measures(c.due) {
		if r.ack.record(c.producer.index, latency); r.EachAck != nil && err == nil {
			r.EachAck(record.Partition, latency)
		}
		if r.Light.Producers > 0 && !r.isLight(c.producer.index) {
			r.realAck.record(c.producer.index, latency)
		}
	} else if r.isQuiet(c.due) {
		r.quietAck.record(c.producer.index, latency)
	}
	c.producer = nil
	if err == nil { // a failed record may still be in a request that is being written
		appendCalls.Put(c)
	}
	r.waiting.Add(-1)
}
