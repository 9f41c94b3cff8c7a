// Produce, v0 to v13. Versions before 3 are advertised, as Kafka does, because some clients will
// not compress without them; the old record formats that they carry are refused.
//
// acks=1 waits for the store just as acks=all does.
//
// A batch that may be stored in spite of an error gets REQUEST_TIMED_OUT. Clients take any other code to mean that it is not.

package api

import (
	"errors"
	"fmt"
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
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// An Appender takes batches to the owners of their partitions.
type Appender interface {
	// Append does not block. Batches take effect in the order of the calls. The slice belongs
	// to the lanes until each element's Waiter has been called.
	Append(appends []lane.Append)
}

const (
	// produceEntryBytes is what each topic and each partition of a request takes, with its reply.
	produceEntryBytes = 256
	// foreseenEntries are covered by a request's cost. Any more are charged once they are seen.
	foreseenEntries = 4
	// maxProduceEntries is what any node takes at once. One with more memory takes more: see 00_produce_decode.go.
	maxProduceEntries = 1 << 15

	// maxInflatedAtOnce is the most batches that a request may have, if any is to be decompressed while other connections wait to be read.
	maxInflatedAtOnce = 8

	// A timeout that is too short for any append is meant for replication, and not for the client's own wait.
	leastPatience = 500 * time.Millisecond
	// maxInflating is long after a request's answer was due. It holds its memory meanwhile, and a few bytes can take long to decompress.
	maxInflating = 10 * time.Second
)

var (
	errBadAcks        = compat.Refuse(kerr.InvalidRequiredAcks.Code, "acks must be 0, 1 or all")
	errZstdTooEarly   = compat.Refuse(kerr.UnsupportedCompressionType.Code, "zstd needs Produce v7 or later")
	errNoKey          = compat.Refuse(kerr.InvalidRecord.Code, "every event of a compacted topic needs a key")
	errNotIdempotent  = compat.Refuse(kerr.InvalidRecord.Code, "this topic has require.idempotence=true: turn idempotence on in the producer")
	errPlainInCluster = compat.Refuse(kerr.InvalidRecord.Code, "this cluster has require.idempotence=true: turn idempotence on in the producer")
	errOutstayed      = errors.New("the request's batches take too long to decompress: send this one again")
)

// A produce is a Produce request. It lives until the lanes have returned all its batches, which
// may be long after its call was answered with a timeout.
type produce struct {
	wire.ProduceRequest
	// transactionalID is empty if there is none.
	transactionalID string
	partitions      []producePartition
	// connected is the connection's transactingSince, for others than its reader.
	connected time.Time

	promise transport.Promise
	conn    *conn
	call    *call // for EncodeReply alone, once the lanes have the batches
	// client decides what this kind of client is told, and route whether it is sent to another broker.
	client compat.Produce
	route  steer.ProduceRoute

	// inflated are the compressed batches that were examined before the request was started.
	inflated  []batch.Examined
	appends   []lane.Append
	undecided atomic.Int32 // how many of them
	room      int32        // for entries, if that has been awaited
	began     instant      // if it is timed
	// inflatingSince is when the first of its compressed batches was examined.
	inflatingSince instant
	// stamps says that some of them have LogAppendTime, and outOfMemory that no more can be recompressed.
	stamps, outOfMemory bool
	// compared says that it is to wait for [produce.checkRedealt].
	compared bool
}

// A producePartition is one batch of a request. It is the [lane.Waiter] of its append.
type producePartition struct {
	compat.Attempt
	produce *produce
	// originalTime is a retry's append time: see 00_produce_rewrite.go.
	originalTime int64
	// keyless says that some event of the batch has no key.
	keyless bool
}

var producePool = sync.Pool{New: func() any { return new(produce) }}

// Ready decodes a Produce request, and reports false if it needs to wait for anything or is at fault as a whole.
func (c *call) Ready() bool {
	body, err := c.readHeader()
	if err != nil || c.conn.server.backend.Access.Behind() {
		return false
	}
	c.decoded = producePool.Get().(*produce)
	return c.decoded.decode(c, body) == nil && !c.decoded.mayWait(c.conn.server, c.decoded.inflateAtOnce) && !c.decoded.mayBeRedealt(c)
}

// inflateAtOnce reports false if a compressed batch needs a turn. Most hold an event or two, which cost less than a goroutine would.
func (p *produce) inflateAtOnce(records []byte) bool {
	if len(p.partitions) > maxInflatedAtOnce { // known before the first, or those would be decompressed twice
		return false
	}
	examined, ok := batch.ExamineSmall(records)
	p.inflated = append(p.inflated, examined)
	return ok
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
			p.partitions[b.Place].LeftOut = &b
		} else {
			p.Surplus.Plain = p.Surplus.Plain || !b.Idempotent
		}
	}
	finder := c.conn.cachedTopicFinder(auth.Write)
	if p.compared = p.mayBeRedealt(c); p.mayWait(s, func([]byte) bool { return false }) {
		ctx, cancel := c.conn.storeContext()
		defer cancel()
		finder.ctx, finder.refreshed = ctx, false
		if id, is := p.unknownProducer(s); is {
			s.backend.BoundIDs.LearnOwner(ctx, id)
		}
	}
	p.submit(c, &finder)
	return nil
}

// These four make a produce its client's [compat.Batches].

func (p *produce) Len() int                 { return len(p.partitions) }
func (p *produce) At(i int) *compat.Attempt { return &p.partitions[i].Attempt }
func (p *produce) HoldReply()               { p.undecided.Add(1) }

func (p *produce) ReleaseReply() {
	if p.undecided.Add(-1) == 0 {
		go p.conclude() // the caller may have the connection's lock
	}
}

// mayWait reports whether the request needs the catalog refreshed, a producer id's owner, or a turn to decompress or compress.
func (p *produce) mayWait(s *Server, inflate func(records []byte) bool) bool {
	for ref, partitions := range p.eachTopic {
		topic := s.cachedTopic(*ref)
		for i := range partitions {
			b := batch.First(partitions[i].Records)
			if !hasPartition(topic, partitions[i].Index) || b != nil && (mismatchesImport(topic, b) || p.needsTurn(s, topic, b, partitions[i].Records, inflate)) {
				return true
			}
		}
	}
	_, unknown := p.unknownProducer(s)
	return unknown
}

// submit appends every batch that is fit for the log. The reply is encoded once the last of them is Done.
func (p *produce) submit(c *call, finder *topicFinder) {
	p.begin(c)
	forbidden := p.forbidden()
	for i := range p.partitions {
		partition := &p.partitions[i]
		if forbidden != nil {
			partition.Refused = forbidden
		} else if topic, code := finder.topicWith(*partition.Topic, partition.Index); topic == nil {
			partition.Refused = p.client.TopicMissing(&partition.Attempt, topicError(code))
		} else if partition.Refused = p.accept(partition, topic, finder); partition.Append == nil {
			p.noteRefusal(&partition.Attempt)
		}
	}
	p.refuseSurplus()
	if p.compared {
		if err := p.checkRedealt(c.conn.ctx); err != nil {
			p.refuseAll(err)
		}
	}
	p.route.Unserved = !p.conn.served.Load()
	if err := p.conn.route.RouteAppends(&p.route, p.appends); err != nil {
		p.refuseAll(err)
	}

	c.RaiseCharge(c.Charged() + (p.entries()-foreseenEntries)*produceEntryBytes)
	p.undecided.Store(int32(len(p.appends)) + 1) // the one keeps p ours until Append returns
	p.client.Expect()
	p.began = p.conn.server.beginAppend()
	c.Promise(&p.promise, p)
	if len(p.appends) > 0 {
		p.conn.server.backend.Appender.Append(p.appends)
	}
	p.client.LookBehind()
	p.countDown()
}

func (p *produce) begin(c *call) {
	p.conn, p.call, p.appends = c.conn, c, slices.Grow(p.appends, len(p.partitions))
	for topic, partitions := range p.eachTopic {
		for i := range partitions {
			partitions[i].Topic = topic
		}
	}
	p.client = compat.Produce{Request: c.request(), Acks: p.Acks, Transactional: p.transactionalID != "", Batches: p}
	p.route = steer.ProduceRoute{Produce: &p.client, Pause: c.conn.pause, Timeout: time.Duration(p.TimeoutMillis) * time.Millisecond}
	p.connected = c.conn.transactingSince
	p.client.Begin()
}

// accept adds a batch to the request's appends, or says why not. It does both for an idempotent batch that the topic's
// settings forbid, since earlier settings may have let it in, and then its retry must get its offset.
func (p *produce) accept(partition *producePartition, topic *catalog.Topic, finder *topicFinder) error {
	try := &partition.Attempt
	try.Partition = format.Partition{Topic: topic.ID, Index: try.Index}
	p.conn.server.usage.topics.Of(topic.Name).Produced.Add(int64(len(try.Records)))
	if err := p.mayExamine(try, topic); err != nil {
		return err
	}
	if b := batch.First(try.Records); b != nil && (topic.Settings.Importing || b.Positioned()) {
		return p.acceptImported(partition, topic, finder)
	}
	valid, digest, contents, err := p.examine(try.Records)
	if err != nil {
		return err
	}
	p.conn.profile.noteBatch(valid)
	if err := p.checkKind(valid, topic); err != nil {
		return err
	}
	if err := p.checkOwner(valid); err != nil {
		return err
	}
	if err := p.admit(try, valid); err != nil {
		return err
	}

	if valid.Idempotent() {
		p.conn.noteProducerID(valid.ProducerID())
	}
	partition.keyless = contents.Keyless
	a := lane.Append{Partition: try.Partition, Digest: digest, Waiter: partition}
	if a.Batch, err = p.applySettings(valid, contents, topic); err != nil {
		if err == errNoRoom || !valid.Idempotent() {
			return err
		}
		a.Batch, a.OnlyRetry = valid.Header(), true
	}
	p.appends = append(p.appends, a)
	try.Append = &p.appends[len(p.appends)-1]
	p.client.Annotate(try, valid, time.Now)
	if p.transactionalID != "" {
		p.joinTransaction(try.Append)
	}
	return err
}

func (p *produce) examine(records []byte) (valid batch.Batch, digest uint32, _ batch.Contents, _ error) {
	for _, known := range p.inflated {
		if len(known.Batch) == len(records) && &known.Batch[0] == &records[0] {
			return known.Batch, known.Digest, known.Contents, nil
		}
	}
	return batch.Examine(records, len(records))
}

func (p *produce) mayExamine(try *compat.Attempt, topic *catalog.Topic) error {
	switch b := batch.First(try.Records); {
	case p.Acks < -1 || p.Acks > 1:
		return errBadAcks
	case try.LeftOut != nil:
		return p.conn.refuseLeftOut(topic, try.LeftOut.Bytes)
	case b != nil && b.Codec() != batch.Uncompressed && !p.mayInflate():
		return errOutstayed
	}
	return nil
}

func (p *produce) checkKind(b batch.Batch, topic *catalog.Topic) error {
	switch {
	case b.Transactional() != (p.transactionalID != ""):
		return errHalfTransactional
	case b.Imported():
		return errImportedMark
	case topic.Settings.RequiresIdempotence && !b.Idempotent():
		return errNotIdempotent
	case !b.Idempotent() && p.conn.server.backend.Topics.ClusterSettings().RequiresIdempotence:
		return errPlainInCluster
	case b.Codec() == batch.Zstd && p.call.version < wire.ProduceZstdVersion:
		return errZstdTooEarly
	}
	return nil
}

// admit refuses a sound batch if that keeps its producer's order, or sends the producer to a better broker.
func (p *produce) admit(try *compat.Attempt, b batch.Batch) error {
	if err := p.client.Admit(try, b); err != nil {
		return err
	}
	if err := p.conn.route.RouteBatch(&p.route, try, b, p.call.unfitToAppend()); err != nil {
		return err
	}
	return p.client.CheckSequence(try)
}

// unfitToAppend is why this node may store none of the call's batches, or nil.
func (c *call) unfitToAppend() error {
	switch {
	case c.oldAppend():
		return steer.ErrOldAppend
	case c.doubted:
		return errInDoubt
	}
	return nil
}

// applySettings returns the batch as its topic stores it.
func (p *produce) applySettings(b batch.Batch, contents batch.Contents, topic *catalog.Topic) (batch.Batch, error) {
	switch {
	case p.conn.isRefused():
		p.conn.noteRefused(auth.Write, auth.Topic(topic.Name))
		return nil, errRefusedRelease
	case len(b) > topic.Settings.MaxBatchBytes:
		return nil, batch.TooLarge(len(b), topic.Settings.MaxBatchBytes)
	case contents.Keyless && topic.Settings.Cleaning.On:
		return nil, errNoKey
	}
	if err := topic.Settings.CheckRecords(contents, time.Now); err != nil {
		return b, err
	}
	return p.rewrite(b, contents, topic)
}

func (p *produce) noteRefusal(try *compat.Attempt) {
	err := try.Refused
	if err == steer.ErrStaleMetadata {
		p.conn.server.metrics.nudgedProducers.Inc()
	}
	p.client.NoteRefusal(try, err == errNoRoom || err == errOutstayed || err == steer.ErrOldAppend || err == errInDoubt || err == errOwnerUnknown)
}

// refuseAll takes back the appends so far.
func (p *produce) refuseAll(err error) {
	for i := range p.partitions {
		if partition := &p.partitions[i]; partition.Append != nil {
			partition.Append, partition.Refused = nil, err
		}
	}
	clear(p.appends)
	p.appends = p.appends[:0]
}

// Done is how a lane says that the partition's append has its outcome.
func (partition *producePartition) Done() {
	partition.Decided.Store(true)
	partition.produce.countDown()
}

// Extend is how forwarding says that the append waits for a new owner. The client still gets an answer within its own timeout.
func (partition *producePartition) Extend(by time.Duration) {
	p := partition.produce
	p.promise.Extend(min(by, patienceOf(p.Acks, p.TimeoutMillis)-timing.Request-transport.CheckInterval-leastPatience))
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
			p.promise.Curtail()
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
	if p.storedNothing() && !(p.client.EndsSoonest(p.appends) && s.backend.Routes.Forwards()) {
		for _, a := range p.appends {
			_, _, owned := s.backend.Routes.Leader(a.Partition)
			ownerless[a.Partition] = !owned
		}
		awaitOwners(ctx)
	}

	p.conn.route.RedirectAppends(&p.route, ownerless)
	p.findOriginalTimes()
	p.finish()
}

func (p *produce) storedNothing() bool {
	return !slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.Err == nil })
}

func (p *produce) finish() {
	p.client.NoteDeletedTopics(func(ref wire.TopicRef) bool { return p.conn.server.cachedTopic(ref) != nil })
	if lost, mayBeOver := p.client.LostBatch(); lost != nil {
		go func() {
			p.doomTransaction(lost, mayBeOver)
			p.release()
		}()
		return
	}
	p.release()
}

func wasUnreached(a lane.Append) bool { return a.Unreached }

// release lets the reply go.
func (p *produce) release() {
	if p.route.Resets && (p.conn.served.Load() || slices.ContainsFunc(p.appends, wasUnreached)) {
		p.conn.Reset("no way to an owner")
	} else if !p.storedNothing() {
		raise(&p.conn.served)
	}
	p.promise.Keep(p.storedNothing())
	p.client.Finish()
	p.route.End() // if the connection has closed, no reply was encoded
	p.recycle()
}

func (p *produce) recycle() {
	if !worthPooling(p.Topics) || !worthPooling(p.partitions) {
		return
	}
	clear(p.partitions)
	clear(p.appends)
	clear(p.inflated)
	*p = produce{ProduceRequest: p.Emptied(), inflated: p.inflated[:0], partitions: p.partitions[:0], appends: p.appends[:0]}
	producePool.Put(p)
}

var (
	errHalfTransactional = compat.Refuse(kerr.InvalidRecord.Code, "a batch must be transactional if its request has a transactional id, and only then")
	errLongID            = compat.Refuse(kerr.InvalidRecord.Code, fmt.Sprintf("a transactional id may have %d bytes", part.MaxIDBytes))
	errUnackedPart       = compat.Refuse(kerr.InvalidRequiredAcks.Code, "a transaction needs acks")
	errPartDenied        = compat.Refuse(kerr.TransactionalIDAuthorizationFailed.Code, "no ACL allows writing with this transactional id")
)

// forbidden is why none of a transactional request's batches may be stored, if none may.
func (p *produce) forbidden() error {
	switch id := p.transactionalID; {
	case id == "":
	case len(id) > part.MaxIDBytes:
		return errLongID
	case !p.call.caller().Authorize(auth.Write, auth.TransactionalID(id)):
		return errPartDenied
	case p.Acks == 0:
		return errUnackedPart
	}
	return nil
}

func (p *produce) joinTransaction(a *lane.Append) {
	a.TransactionalID, a.RaisesEpochs = p.transactionalID, p.call.version >= wire.ProduceRaisesEpochsVersion
	if a.Sender.Connected = p.conn.sentSince(a); p.client.ClosesAfterAbort() {
		p.conn.server.transactors.join(p.conn, a.Batch.ProducerID())
	}
}
