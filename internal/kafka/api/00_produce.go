// Produce, v0 to v13. Versions before 3 are advertised, as Kafka does, because librdkafka will
// not compress without them; the old record formats that they carry are refused.
//
// acks=1 waits for the store just as acks=all does.
//
// A batch that may be stored in spite of an error gets REQUEST_TIMED_OUT. Clients take any other code to mean that it is not.

package api

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

const (

	// produceEntryBytes is what each topic and each partition of a request takes, with its reply.
	produceEntryBytes = 256
	// foreseenEntries are covered by a request's cost. Any more are charged once they are seen.
	foreseenEntries = 4
	// maxProduceEntries is what any node takes at once. One with more memory takes more: see 00_produce_wide.go.
	maxProduceEntries = 1 << 15

	// A timeout that is too short for any append is meant for replication, and not for the client's own wait.
	leastPatience = 500 * time.Millisecond
	// maxInflating is long after a request's answer was due. It holds its memory meanwhile, and a few bytes can take long to decompress.
	maxInflating = 10 * time.Second
)

var (
	errBadAcks       = Refuse(kerr.InvalidRequiredAcks.Code, "acks must be 0, 1 or all")
	errZstdTooEarly  = Refuse(kerr.UnsupportedCompressionType.Code, "zstd needs Produce v7 or later")
	errNoKey         = Refuse(kerr.InvalidRecord.Code, "every event of a compacted topic needs a key")
	errNotIdempotent = Refuse(kerr.InvalidRecord.Code, "this topic has require.idempotence=true: turn idempotence on in the producer")
	errOutstayed     = errors.New("the request's batches take too long to decompress: send this one again")
)

func produceCost(frameBytes int) int {
	return transport.CallBytes + transport.FrameCost(frameBytes) + foreseenEntries*produceEntryBytes
}

// A produce is a Produce request. It lives until the lanes have returned all its batches, which
// may be long after its call was answered with a timeout.
type produce struct {
	promise  transport.Promise
	conn     *conn
	call     *call          // for EncodeReply alone, once the lanes have the batches
	writer   routedProducer // for nudge
	version  int16
	clientID string

	wire.ProduceRequest
	patience   time.Duration
	partitions []producePartition
	appends    []lane.Append
	undecided  atomic.Int32 // how many of them
	room       int32        // for entries, if that has been awaited
	began      instant      // if it is timed
	// inflatingSince is when the first of its compressed batches was examined.
	inflatingSince instant
	// ordinal is its place among its connection's Produce requests: see [transport.Conn.BulkBegun].
	ordinal uint32
	// stamps says that some of them have LogAppendTime, and outOfMemory that no more can be recompressed.
	stamps, outOfMemory bool
	// piped says that it counts in its connection's [pipeline], and awaited in the server's [Drain].
	piped, awaited bool
	// pauses says that its client is to be asked to pause by a [Drain].
	pauses bool
	// endsApart says that its connection may end only [endGap] after its reply.
	endsApart bool
	// abandoned says that its client had hung up when it was read, and followed that another request had come. Only a piped one is looked at.
	abandoned, followed bool
	// brokers, and the partitions' hints, are set by nudge and redirect. An overdue reply may not read them.
	brokers hintedBrokers
	// transactionalID is empty if there is none.
	transactionalID string
}

type producePartition struct {
	produce *produce
	index   int32
	records []byte
	// leftOut is nil unless the batch was not kept: see 00_produce_abridge.go.
	leftOut *wire.LeftOutBatch

	refused error        // before it reached a lane, or unless the lane knows it for a retry
	append  *lane.Append // its outcome may be read once decided is set
	decided atomic.Bool
	hint    wire.LeaderHint
	// piped says that it is in its connection's [pipeline], and inRun that its [runs] have let it in. Then it has a name.
	piped, inRun bool
	name         format.Partition
	// gapSince is for [gaps.refused].
	gapSince instant
	// originalTime is a retry's append time: see 00_produce_rewrite.go.
	originalTime int64
	// answer is nil unless the connection keeps its [answers]. behindFailure and doubted are what those have said.
	answer                 *answer
	behindFailure, doubted bool
	// deleted is for [produce.noteDeletedTopics].
	deleted bool
	// withheld says that the reply does not mention it.
	withheld bool
	// lone says that its ack is [codeLoneAck].
	lone bool
}

var producePool = sync.Pool{New: func() any { return new(produce) }}

// Ready decodes a Produce request, and reports false if it needs to wait for anything or is at fault as a whole.
func (c *call) Ready() bool {
	body, err := c.readHeader()
	if err != nil || c.conn.server.backend.Behind() {
		return false
	}
	c.decoded = producePool.Get().(*produce)
	return c.decoded.decode(c, body) == nil && !c.decoded.mayWait(c.conn.server)
}

func (p *produce) submitAtOnce(c *call) {
	finder := c.conn.cachedTopicFinder(auth.Write)
	p.submit(c, &finder)
}

func (s *Server) startProduce(c *call, body []byte) error {
	if !c.awaitRoomForEntries(body) {
		return nil
	}
	p := producePool.Get().(*produce)
	p.room = int32(s.roomForEntries())
	if err := p.decode(c, body); err != nil {
		p.recycle()
		return err
	}
	for _, b := range c.leftOut {
		if b.Place < len(p.partitions) {
			p.partitions[b.Place].leftOut = &b
		} else {
			p.Surplus.Plain = p.Surplus.Plain || !b.Idempotent
		}
	}
	finder := c.conn.cachedTopicFinder(auth.Write)
	if p.mayWait(s) {
		ctx, cancel := c.conn.storeContext()
		defer cancel()
		finder.ctx, finder.refreshed = ctx, false
	}
	p.submit(c, &finder)
	return nil
}

func (p *produce) decode(c *call, body []byte) error {
	err := p.Decode(body, c.version, max(maxProduceEntries, int(p.room)),
		func(partitions int) { p.partitions = slices.Grow(p.partitions, partitions) },
		func(index int32, records []byte) {
			p.partitions = append(p.partitions, producePartition{produce: p, index: index, records: records})
		})
	p.transactionalID = string(p.TransactionalID[:min(len(p.TransactionalID), part.MaxIDBytes+1)]) // which is enough to refuse it
	p.patience = patienceOf(p.Acks, p.TimeoutMillis)
	if p.Surplus != nil {
		return p.checkSurplus()
	}
	return err
}

// Patience is for the beginning of a Produce request.
func (c *conn) Patience(beginning []byte) time.Duration {
	r, _, _ := c.termsOf(beginning)
	return patienceOf(r.Acks, r.TimeoutMillis)
}

// Fragile is too. It spares the producers that are spared a nudge: they may run out of retries, or send again in another order.
// A client that gives no name, though its version allows that, is none of the stock ones, and is taken to retry.
func (c *conn) Fragile(beginning []byte) bool {
	r, d, version := c.termsOf(beginning)
	if r.Acks == 0 {
		return true
	} else if !c.origin.traits.Named {
		return !d.Flexible
	}
	header := d.FirstBatchHeader(version)
	return header == nil || !header.Idempotent() || !c.gets(compat.NudgeProducer)
}

// termsOf decodes as far as the topics.
func (c *conn) termsOf(beginning []byte) (r wire.ProduceRequest, _ wire.Decoder, version int16) {
	d := wire.Decoder{Rest: beginning}
	api, version := c.server.apis[d.Int16()], d.Int16() // which Plan has checked
	d.Int32()
	d.NullableText()
	d.Flexible = version >= api.firstFlexible
	d.SkipTags()
	r.DecodeOpening(&d, version)
	return r, d, version
}

// patienceOf takes the timeout that a request states. A client that wants no ack would not know to send again.
func patienceOf(acks int16, timeoutMillis int32) time.Duration {
	if acks == 0 || timeoutMillis <= 0 {
		return transport.Endless
	}
	return max(leastPatience, time.Duration(timeoutMillis)*time.Millisecond)
}

func (p *produce) entries() int { return len(p.Topics) + len(p.partitions) }

// eachTopic yields the request's topics, each with its partitions.
func (p *produce) eachTopic(yield func(wire.TopicRef, []producePartition) bool) {
	rest := p.partitions
	for _, topic := range p.Topics {
		if !yield(topic.Ref, rest[:topic.Partitions]) {
			return
		}
		rest = rest[topic.Partitions:]
	}
}

// mayWait reports whether the request needs the catalog refreshed, or a turn to decompress or compress.
func (p *produce) mayWait(s *Server) bool {
	for ref, partitions := range p.eachTopic {
		topic := s.cachedTopic(ref)
		for i := range partitions {
			b := batch.First(partitions[i].records)
			if !hasPartition(topic, partitions[i].index) || b != nil && (b.Codec() != batch.Uncompressed || recompresses(topic, b)) {
				return true
			}
		}
	}
	return false
}

// submit gives the lanes every batch that is fit for them.
func (p *produce) submit(c *call, finder *topicFinder) {
	if !c.conn.produced.Load() {
		c.recallGreeter()
		c.suspectFranzGo(p)
		if c.conn.produced.Store(true); c.conn.widens() {
			c.conn.noteWidth(clientOf(c.conn.Host(), c.clientID))
		}
	}
	p.conn, p.call, p.version, p.clientID = c.conn, c, c.version, c.clientID
	p.appends = slices.Grow(p.appends, len(p.partitions))
	forbidden := p.forbidden()
	for ref, partitions := range p.eachTopic {
		for i := range partitions {
			partition := &partitions[i]
			partition.doubted = p.doubtsFirst() && p.conn.answers.doubts(ref, partition)
			if forbidden != nil {
				partition.refused = forbidden
			} else if topic, code := finder.topicWith(ref, partition.index); topic == nil {
				if partition.refused = topicError(code); code == CodeRetry {
					p.pipeUnnamed(partition)
				} else if p.abortFreesSequences() && code != codeTopicDenied {
					partition.refused = errTopicGone // another connection may have put the batch in doubt
				}
			} else if partition.refused = p.accept(partition, topic); partition.append == nil && partition.refused != errBehindRefusal {
				c.conn.gaps.forget(format.Partition{Topic: topic.ID, Index: partition.index})
			}
		}
	}
	p.refuseSurplus()
	p.keepWhole()
	p.noteLastReplies()
	p.noteForHush()
	p.sendOff()
	c.RaiseCharge(c.Charged() + (p.entries()-foreseenEntries)*produceEntryBytes)
	p.undecided.Store(int32(len(p.appends)) + 1) // the one keeps p ours until Append returns
	if p.conn.gets(compat.NoImpliedAcks) || p.conn.gets(compat.DoubtFirst) || p.abortFreesSequences() {
		p.conn.answers.expect(p)
	}
	p.began = p.conn.server.beginAppend()
	c.Promise(&p.promise, p)
	if len(p.appends) > 0 {
		p.conn.server.backend.Append(p.appends)
	}
	p.lookBehind()
	p.countDown()
}

func (p *produce) accept(partition *producePartition, topic *catalog.Topic) error {
	name := format.Partition{Topic: topic.ID, Index: partition.index}
	switch {
	case p.Acks < -1 || p.Acks > 1:
		return errBadAcks
	case partition.leftOut != nil:
		err := p.conn.refuseLeftOut(topic, partition.leftOut.Bytes)
		if err == errNoRoom && !partition.leftOut.Idempotent {
			p.pipe(partition, name).Add(name)
		}
		return err
	}
	if b := batch.First(partition.records); b != nil && b.Codec() != batch.Uncompressed && !p.mayInflate() {
		if !b.Idempotent() {
			p.pipe(partition, name).Add(name)
		}
		return errOutstayed
	}
	valid, digest, contents, err := batch.Examine(partition.records, len(partition.records))
	if err != nil {
		return err
	}
	if valid.Transactional() != (p.transactionalID != "") {
		return errHalfTransactional
	}
	if topic.Settings.RequiresIdempotence && !valid.Idempotent() {
		return errNotIdempotent
	}
	if valid.Codec() == batch.Zstd && p.version < wire.ProduceZstdVersion {
		return errZstdTooEarly
	}
	var refusals *lane.Refusals
	if !valid.Idempotent() {
		if refusals = p.pipe(partition, name); p.abandoned {
			return errAbandoned
		} else if p.conn.pipeline.fenced.Load() {
			return errFenced
		} else if p.refusesEarly(partition, name) {
			return errStopping
		}
	}
	var outOfRun error
	if p.conn.keepsRuns(valid) {
		outOfRun = p.conn.checkRun(name, valid)
		partition.inRun, partition.name = outOfRun == nil || valid.Transactional(), name
	}
	if p.call.oldAppend() {
		refusals.Add(name)
		if p.version >= wire.ProduceHintsVersion && p.conn.asksSeldom() {
			partition.hint = p.brokers.hint(p.call.clientMap(), name)
		}
		return errOldAppend
	}
	if p.call.doubted {
		refusals.Add(name)
		return errInDoubt
	}
	if p.nudge(partition, name, valid) {
		p.conn.server.metrics.nudgedProducers.Inc()
		return ErrStaleMetadata
	}
	if outOfRun != nil && !valid.Transactional() { // after the refusals that send a client elsewhere
		return outOfRun
	}
	a := lane.Append{Partition: name, Batch: valid, Digest: digest, Waiter: partition, RetriesLate: p.conn.gets(compat.LateRetries) || p.conn.mayHaveStalled(valid)}
	if len(valid) > topic.Settings.MaxBatchBytes {
		err = batch.TooLarge(len(valid), topic.Settings.MaxBatchBytes)
	} else if contents.Keyless && topic.Settings.Cleaning.On {
		err = errNoKey
	} else if err = topic.Settings.CheckRecords(contents, time.Now); err == nil && topic.Settings.RewritesBatches() {
		a.Batch, err = p.rewrite(valid, topic)
	}
	switch {
	case err == errNoRoom:
		refusals.Add(name)
		return err
	case err != nil && !valid.Idempotent():
		return err
	case err != nil:
		a.Batch, a.OnlyRetry = valid.Header(), true
	}
	if valid.Idempotent() {
		partition.lone = p.conn.gets(compat.LoneAcks)
		a.NoNewStart = partition.lone && !a.RetriesLate
		partition.gapSince, a.Repeated = p.conn.gaps.repeats(name, valid)
		a.Insisted = a.Repeated && p.call.Arrived()-partition.gapSince >= gapPatience
	} else {
		a.Sender, a.Refusals = p.call.sender(valid, p.Acks), refusals
		a.Reversible = p.reverses()
	}
	if p.transactionalID != "" {
		a.TransactionalID, a.RaisesEpochs, a.Sender.Connected = p.transactionalID, p.version >= wire.ProduceRaisesEpochsVersion, p.conn.transactingSince
		a.OnlyFirst = outOfRun == errBehindRefusal
		if !a.RaisesEpochs && p.conn.gets(compat.EarlyHangUp) {
			p.conn.server.transactors.join(p.conn, valid.ProducerID())
		}
	}
	p.appends = append(p.appends, a)
	partition.append = &p.appends[len(p.appends)-1]
	return err
}

// mayInflate is asked before each compressed batch. The first may, so a client that sends the rest again gets on.
// A client that wants no acks may hang up as soon as it has sent them.
func (p *produce) mayInflate() bool {
	now := p.conn.server.now()
	if p.inflatingSince == 0 {
		p.inflatingSince = now
	}
	spent := now - p.inflatingSince
	return spent < leastPatience || spent < maxInflating && (p.Acks == 0 || !p.conn.Gone())
}

// asksSeldom is true of franz-go. After a refusal with no hint it waits for Metadata, for up to 5 s. After any hint it tries again soon.
func (c *conn) asksSeldom() bool { return c.gets(compat.AwaitNews) }

// Done is how a lane says that the partition's append has its outcome.
func (partition *producePartition) Done() {
	partition.decided.Store(true)
	partition.produce.countDown()
}

func (p *produce) countDown() {
	if p.undecided.Add(-1) == 0 {
		p.conclude()
	}
}

func (p *produce) conclude() {
	p.conn.server.endAppend(p.began, p.appends)
	for i := range p.appends {
		if errors.Is(p.appends[i].Err, lane.ErrNotOwner) {
			go p.redirect()
			return
		}
	}
	if p.stamps && slices.ContainsFunc(p.appends, lacksAppendTime) {
		go func() {
			p.findOriginalTimes()
			p.finish()
		}()
		return
	}
	p.finish()
}

// redirect waits out a hand-over, so that the client's retry goes to the right node at once.
// It holds back no ack for that.
func (p *produce) redirect() {
	s := p.conn.server
	ctx, cancel := p.conn.storeContext()
	defer cancel()
	ownerless := map[format.Partition]bool{}
	if !slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.Err == nil }) && !p.endsSoonest() {
		for _, a := range p.appends {
			_, _, owned := s.backend.Leader(a.Partition)
			ownerless[a.Partition] = !owned
		}
		awaitOwners(ctx)
	}

	routes := p.conn.mapFor(p.clientID)
	for i := range p.partitions {
		if a := p.partitions[i].append; a != nil && errors.Is(a.Err, lane.ErrNotOwner) && p.version >= wire.ProduceHintsVersion {
			// A partition that is about to move is still said to be here. One that has just come is news.
			if hint := p.brokers.hint(routes, a.Partition); hint.ID != s.backend.Self().ID || ownerless[a.Partition] || p.conn.asksSeldom() {
				p.partitions[i].hint = hint
			}
		}
	}
	if len(p.brokers) > 0 && p.conn.takesAliases() && !p.conn.gets(compat.HintsOnAcks) {
		p.brokers.alias(routes, s.snapshot.Load(), []absence{{Broker: s.backend.Self()}}) // if it is leaving, franz-go's other partitions go too
	}
	p.findOriginalTimes()
	p.finish()
}

func (p *produce) finish() {
	p.promise.Keep(!slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.Err == nil }))
	for i := range p.partitions {
		p.conn.answers.give(p.partitions[i].answer, CodeRetry) // if the connection has closed, no reply was encoded
	}
	if p.awaited { // likewise
		p.conn.server.hush.end(p)
	}
	p.recycle()
}

// EncodeReply answers with the outcomes so far.
func (p *produce) EncodeReply(on transport.Occasion) (sendAt instant, last bool) {
	s, now, failed := p.conn.server, on.Now, false
	p.noteDeletedTopics()
	for i := range p.partitions {
		p.partitions[i].settle()
		if _, _, err := p.partitions[i].outcome(); err != nil {
			if failed = true; errors.Is(err, lane.ErrOldRoute) {
				last = p.fence(p.partitions[i].append) || last
			}
			p.partitions[i].noteFailure(err, now)
			s.metrics.refusedBatches.WithLabelValues(kerr.TypedErrorForCode(p.partitions[i].code(err)).Message).Inc()
		} else {
			p.conn.gaps.forget(p.partitions[i].append.Partition)
		}
	}
	last = p.unpipe() || last
	if p.Surplus != nil {
		failed, last = true, last || p.Surplus.Plain
	}
	// A client that is asked to wait gains nothing from spaced acks, and each would be a write of its own.
	sendAt, throttle := now, s.transport.ThrottleTime(p.patience)
	if p.conn.pipeline.fenced.Load() {
		throttle = max(throttle, fenceThrottle)
	}
	if p.endsApart {
		if p.conn.EndApart(endGap); last {
			throttle = max(throttle, 2*endGap)
		}
	}
	if p.awaited {
		throttle = max(throttle, s.hush.end(p))
	}
	if !failed && p.Acks != 0 && throttle == 0 {
		a := p.ack(on)
		sendAt = p.conn.spacing.sendTime(a)
		p.conn.watchWindow(p.clientID, a, sendAt)
	}
	if !failed {
		s.metrics.ackSeconds.Observe((sendAt - p.call.Arrived()).Seconds())
	}
	if p.Acks != 0 {
		p.encodeOutcomes(!on.Overdue, throttle)
	}
	// A closed connection is all that can tell a producer that wants no acks to look for the owner again.
	return sendAt, last || failed && p.Acks == 0
}

func (partition *producePartition) noteFailure(err error, now instant) {
	if partition.inRun {
		partition.produce.conn.runs.failed(partition.name, batch.First(partition.records))
	}
	switch a, gaps := partition.append, &partition.produce.conn.gaps; {
	case a == nil || errors.Is(err, lane.ErrNotFirst): // which may be behind a batch that the client insists on
	case errors.Is(err, lane.ErrMidstream) || errors.Is(err, lane.ErrOvertaking):
		gaps.refused(a.Partition, a.Batch, partition.gapSince, now)
	default:
		gaps.forget(a.Partition)
	}
}

func (p *produce) ack(on transport.Occasion) committedAck {
	a := committedAck{arrived: p.call.Arrived(), committed: on.Now, inFlight: on.Places, batches: len(p.appends)}
	for i := range p.appends {
		a.largestBatch, a.partition = max(a.largestBatch, len(p.appends[i].Batch)), uint32(p.appends[i].Partition.Index)
	}
	return a
}

// encodeOutcomes reads what is found out after the outcomes only if that work is finished.
func (p *produce) encodeOutcomes(finished bool, throttle time.Duration) {
	e := p.call.beginReply()
	rest, topics := p.mentionedSurplus(), len(p.Topics)
	e.Length(topics + rest.Topics)
	for ref, partitions := range p.eachTopic {
		e.Topic(ref)
		if topics--; topics > 0 {
			e.Length(mentioned(partitions))
		} else {
			e.Length(mentioned(partitions) + rest.Partitions)
		}
		for i := range partitions {
			if partitions[i].withheld {
				continue
			}
			partitions[i].encodeOutcome(&e, p.version, finished)
			if finished {
				e.CurrentLeader(0, partitions[i].hint)
			} else {
				e.NoTags()
			}
		}
		if topics == 0 {
			rest.Encode(&e, p.version, CodeInDoubt) // which makes no client give a batch up, or look for another node
		}
		e.NoTags()
	}
	if p.version >= 1 {
		e.Int32(int32(throttle.Milliseconds())) // which clients wait out before their next request (KIP-219)
	}
	if finished {
		e.NodeEndpoints(p.hintedWidely(), !p.conn.gets(compat.NoRacks))
	} else {
		e.NoTags()
	}
	p.call.EndReply(e.Buf, nil)
}

func (partition *producePartition) encodeOutcome(e *wire.Encoder, version int16, finished bool) {
	offset, start, err := partition.outcome()
	code := partition.code(err)
	if err == nil && partition.lone {
		code = codeLoneAck
	}
	e.ProducePartition(version, partition.index, code, offset, partition.appendTime(err, finished), start, messageOf(err))
}

func (p *produce) recycle() {
	if !worthPooling(p.Topics) || !worthPooling(p.partitions) {
		return
	}
	clear(p.partitions)
	clear(p.appends)
	*p = produce{ProduceRequest: p.Emptied(), partitions: p.partitions[:0], appends: p.appends[:0]}
	producePool.Put(p)
}
