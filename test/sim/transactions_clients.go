package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/serve/forward"
)

// A job is an application that writes in transactions. It has one worker, but while faults last another may start
// beside that at any time. The old one carries on until it is fenced: by its transactional id, or as a member of the job's group.
type job struct {
	*world
	// name is its group's too.
	name string
	// consumes says that it commits offsets of an input. With joins each worker has an id of its own, and is a member.
	consumes, joins bool
	instance        string
	input           *input
	// id is its newest worker's.
	id          *transactionalID
	workers     []*worker
	committedAt time.Duration
}

type transactionalID struct {
	name    string
	timeout time.Duration
	// inits counts the InitProducerIds that have come to a shard.
	inits int
	// aged says that it has been taken near its last epoch.
	aged bool
}

// A worker is one instance of a transactional producer.
type worker struct {
	*process
	job *job
	id  *transactionalID
	// ownEpochs is TV2. A TV1 worker that reuses keeps its epoch after an abort, as librdkafka does, and so gives the sequence of a batch that it gave up on to the next.
	ownEpochs, reuses bool

	epoch transaction.Epoch
	// inits is the id's count as of the one that gave it its epoch.
	inits  int
	member group.Identity
	// sequences are the epoch's next, and givenUp the last batch of each partition whose sequence is free again.
	sequences map[format.Partition]int32
	givenUp   map[format.Partition]*write
	// tainted says that a transaction of the epoch has aborted.
	tainted bool
	current *txn
	// outran is a transaction whose markers may not all be committed: see transactions_haste.go.
	outran *txn

	dialer
}

func (w *world) startJobs() {
	ts := w.transactions
	ts.clients = w.newProcess("clients")
	for i := range ts.mix.jobs {
		j := &job{world: w, name: fmt.Sprintf("job-%d", w.IntN(1000)*10+i), consumes: w.chance(0.6) && !ts.mix.narrow}
		j.joins, j.instance = j.consumes && w.chance(0.5) && !ts.mix.restless, oneOf(w, "", "static")
		j.id, ts.jobs = j.newID(), append(ts.jobs, j)
		w.every(300*ms, &w.loaded, j.tend)
	}
}

func (j *job) newID() *transactionalID {
	ts := j.transactions
	id := &transactionalID{name: fmt.Sprintf("id-%d.%d", j.IntN(1000), len(ts.ids)), timeout: oneOf(j.world, 2*time.Second, 5*time.Second, longestTimeout)}
	if !j.joins && j.chance(0.5) {
		id.timeout = transaction.MaxTimeout
	}
	ts.ids = append(ts.ids, id)
	return id
}

func (j *job) tend() {
	partitions := j.truth.partitions()
	if len(partitions) == 0 {
		return
	}
	if j.consumes && (j.input == nil || j.truth.catalog.TopicByID(j.input.partition.Topic) == nil) {
		j.input = &input{partition: oneOf(j.world, partitions...)}
	}
	if j.consumes && j.chance(0.5) {
		j.watchOffset()
	}
	if len(j.workers) > 0 && !(j.faulty && len(j.workers) < 3 && j.chance(0.02)) {
		return
	}
	if j.joins {
		j.id = j.newID()
	}
	k := &worker{process: j.transactions.clients, job: j, id: j.id, ownEpochs: j.chance(0.4), reuses: j.chance(0.7), epoch: transaction.NoEpoch, member: outsider}
	if j.transactions.mix.restless {
		k.ownEpochs, k.reuses = false, true
	}
	k.dialer = newDialer(k.process)
	j.workers = append(j.workers, k)
	k.spawn(func() {
		k.run()
		k.tracef("a producer of %s ends", k.id.name)
		k.hangUpBusy()
		j.workers = slices.DeleteFunc(j.workers, func(other *worker) bool { return other == k })
	})
}

func (j *job) fetchRequest(in *input, stable bool) group.FetchRequest {
	return group.FetchRequest{Group: j.name, From: outsider, Partitions: []format.Partition{in.partition}, Stable: stable}
}

// watchOffset asks any node that takes itself for the group's coordinator, as an operator might.
func (j *job) watchOffset() {
	in, stable := j.input, j.chance(0.5)
	for _, n := range j.nodes {
		if n.listening() && n.shards.IsOpen(format.ShardOf(j.name)) {
			j.ask(n, func() {
				atLeast := in.end
				if !stable {
					atLeast = in.answered
				}
				commits, err := answerOf(n, n.groups.Fetch(j.fetchRequest(in, stable)))
				if err == nil && (len(commits) == 0 || !commits[0].Unstable) {
					j.judgeOffset(n.name, in, commits, atLeast)
				}
			})
		}
	}
}

func (k *worker) run() {
	if !k.init() || !k.age() || k.job.joins && !k.join() {
		return
	}
	for k.loaded && k.transact() {
		if k.wait(k.between(0, 2*k.transactions.mix.gap)); len(k.current.writes) == 0 {
			k.wait(retryBackoff)
		}
	}
}

// age may spend all but the last few of an id's epochs, on empty transactions. It reports whether the worker goes on.
func (k *worker) age() bool {
	n := k.claimant(hosting(k.idShard()), false)
	if !k.transactions.mix.ages || k.id.aged || k.job.joins || n == nil || !n.awake() {
		return true
	}
	k.id.aged, k.id.inits = true, k.id.inits+1
	for last := int16(math.MaxInt16 - 1 - k.IntN(6)); k.epoch.Number < last; k.epoch.Number++ {
		n.coordinator.End(transaction.EndRequest{ID: k.id.name, From: k.epoch, OwnEpoch: true})
	}
	k.epoch = transaction.NoEpoch
	return k.init()
}

func (k *worker) idShard() format.Shard    { return format.ShardOf(k.id.name) }
func (k *worker) groupShard() format.Shard { return format.ShardOf(k.job.name) }

func (w *world) spareProducerID() int64 {
	w.transactions.producerIDs++
	return w.transactions.producerIDs
}

func always() bool { return true }

// init gets a new epoch, and reports false if the worker has been fenced.
func (k *worker) init() bool {
	type given struct {
		transaction.Epoch
		inits int
	}
	from := k.epoch
	answer, err := askShard(&k.dialer, k.idShard(), forID, always, func(n *node, _ *deputy.Origin) func() (given, error) {
		if n.shards.IsOpen(k.idShard()) {
			k.id.inits++
		}
		inits, pending := k.id.inits, n.coordinator.Init(transaction.InitRequest{ID: k.id.name, Timeout: k.id.timeout, From: from, Spare: k.spareProducerID()})
		return func() (given, error) {
			epoch, err := answerOf(n, pending)
			n.tracef("%v gives %s the epoch %v after %v: %v", n, k.id.name, epoch, from, err)
			return given{epoch, inits}, err
		}
	})
	if err != nil {
		if !errors.Is(err, kerr.ProducerFenced) || k.id.inits == k.inits {
			k.failf("forbidden error: %s cannot go on from epoch %v: %v", k.id.name, from, err)
		}
		return false
	}
	for _, x := range k.transactions.txns {
		if x.epoch.ProducerID == answer.ProducerID && x.epoch.Number < answer.Number {
			k.judgeOver(x, "InitProducerId has given a later epoch")
		}
	}
	k.note(epochResumed, from != transaction.NoEpoch)
	k.inits = answer.inits
	k.beginEpoch(answer.Epoch)
	return true
}

func (k *worker) beginEpoch(epoch transaction.Epoch) {
	k.note(producerIDReplaced, k.epoch != transaction.NoEpoch && k.epoch.ProducerID != epoch.ProducerID)
	k.epoch, k.tainted, k.outran = epoch, false, nil
	k.sequences, k.givenUp = map[format.Partition]int32{}, map[format.Partition]*write{}
}

// join reports whether the worker has the input, which goes to the group's leader. It sends no heartbeats, and so never learns that it has lost that.
func (k *worker) join() bool {
	j := k.job
	request := group.JoinRequest{
		Group: j.name, From: group.Identity{Instance: j.instance}, SessionTimeout: 30 * time.Minute, RebalanceTimeout: time.Second,
		CanSkipAssignment: true, ProtocolType: "sim", Protocols: []group.Protocol{{Name: "leader"}},
	}
	joined, err := askShard(&k.dialer, k.groupShard(), forJoin, always, func(n *node, _ *deputy.Origin) func() (group.Joined, error) {
		return waiting(n, n.groups.Join(request))
	})
	if k.tracef("%s joins %s: %+v, %v", k.id.name, j.name, joined, err); err != nil || joined.Leader != joined.Member {
		return false
	}
	k.member = group.Identity{Member: joined.Member, Instance: j.instance, Generation: joined.Generation}
	_, err = askShard(&k.dialer, k.groupShard(), forGroup, always, func(n *node, _ *deputy.Origin) func() (group.Synced, error) {
		return waiting(n, n.groups.Sync(group.SyncRequest{Group: j.name, From: k.member}))
	})
	return err == nil
}

func waiting[Answer any](n *node, pending shard.Pending[Answer]) func() (Answer, error) {
	return func() (Answer, error) { return answerOf(n, pending) }
}

// position is the group's stable offset. A worker that has been replaced does not wait for it for ever.
func (k *worker) position(in *input) (offset int64, known bool) {
	until := k.now + time.Second
	wanted := func() bool { return k.now < until || k.id.inits == k.inits }
	offset, err := askShard(&k.dialer, k.groupShard(), forGroup, wanted, func(n *node, _ *deputy.Origin) func() (int64, error) {
		atLeast, pending := in.end, n.groups.Fetch(k.job.fetchRequest(in, true))
		return func() (int64, error) {
			commits, err := answerOf(n, pending)
			if err != nil {
				return 0, err
			} else if k.note(unstableOffsets, len(commits) > 0 && commits[0].Unstable) {
				return 0, kerr.UnstableOffsetCommit
			}
			return k.judgeOffset(n.name, in, commits, atLeast), nil
		}
	})
	if err != nil && err != errGivenUp {
		k.failf("forbidden error: %s cannot fetch its offset: %v", k.job.name, err)
	}
	return offset, err == nil
}

// begin plans a transaction, or returns nil. One that follows a commit of its worker goes on from there, as a consumer does.
func (k *worker) begin() *txn {
	ts, last := k.transactions, k.current
	x := &txn{worker: k, epoch: k.epoch}
	if in := k.job.input; in != nil && k.chance(oneOf(k.world, 0.9, 0.6)) {
		if x.input = in; last != nil && last.input == in && last.fate == committed && (last.ends > 0 || last.outrun) {
			x.from = last.to
		} else if from, known := k.position(in); known {
			x.from = from
		} else {
			return nil
		}
		x.to = x.from + 2
	}
	x.number, x.beganAt, ts.txns, k.current = len(ts.txns), k.now, append(ts.txns, x), x
	partitions := k.truth.partitions()
	for i, p := range partitions {
		again := k.givenUp[p] != nil
		if again || i == 0 && k.chance(0.8) || !ts.mix.narrow && k.chance(1.2/float64(len(partitions))) {
			for range oneOf(k.world, 1, 1, 2, 3) {
				k.addWrite(x, p)
			}
		}
	}
	return x
}

func (k *worker) addWrite(x *txn, p format.Partition) {
	values := make([][]byte, 1+k.IntN(2))
	for i := range values {
		values[i] = fmt.Appendf(nil, "%x", k.Uint32())
	}
	b, old := &write{txn: x, partition: p}, k.givenUp[p]
	draft := batchtest.Draft(k.events(values)...)
	if b.reuses = old != nil; k.note(sequenceReused, b.reuses && old.bytes.BaseSequence() == k.sequences[p]) && k.note(sameEventsAgain, k.chance(0.7)) {
		draft = old.draft
	}
	const transactionalFlag = 0x10
	b.draft = draft
	draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = transactionalFlag, k.epoch.ProducerID, k.epoch.Number, k.sequences[p]
	shift := int64(len(k.transactions.writes))
	draft.FirstTimestamp, draft.MaxTimestamp = draft.FirstTimestamp+shift, draft.MaxTimestamp+shift
	b.bytes = batchtest.Seal(draft)
	k.sequences[p] += b.bytes.Count()
	x.writes, k.transactions.writes[draft.FirstTimestamp] = append(x.writes, b), b
}

// transact runs one transaction, and reports whether the worker goes on.
func (k *worker) transact() bool {
	dawdles, last := k.lagging, k.current
	k.lagging = false
	x, tasks := k.begin(), 0
	if x == nil {
		return false
	}
	k.tracef("%v begins, under TV2: %v, with %v, and offsets %d to %d", x, k.ownEpochs, x.writes, x.from, x.to)
	k.lagging = k.faulty && k.transactions.mix.restless && !dawdles && k.chance(0.15)
	start := func(place part.Place, task func()) {
		tasks++
		k.spawn(func() {
			switch restless := k.faulty && k.tainted && k.transactions.mix.restless; {
			case last != nil && last.outrun && last.changedHands(place), restless && k.chance(0.15) && k.outran == nil: // as if a zombie of an earlier build had answered a retry of the Add
				x.added, x.addedAtZombie, x.unswept = true, true, true
				k.spawn(func() { k.add(x, place) })
				k.wait(k.between(0, 3*k.scenario.latency.most))
				task()
			case k.add(x, place):
				if dawdles || restless && k.chance(0.1) {
					k.wait(k.between(0, 1500*ms))
				}
				task()
			}
			tasks--
			k.news.raise()
		})
	}
	for i, b := range x.writes {
		if i == 0 || b.partition != x.writes[i-1].partition {
			start(part.Place{Partition: b.partition}, func() { k.produce(x, b.partition) })
		}
	}
	if x.input != nil {
		start(part.Place{Group: k.job.name}, func() {
			p := x.input.partition
			_ = (k.chance(0.5) || k.sendOffset(x, p, x.to-1)) && k.sendOffset(x, p, x.to)
		})
	} else if in := k.job.input; in != nil && k.chance(0.8) { // an offset that nobody looks at, which does not hide a stray one of the input
		start(part.Place{Group: k.job.name}, func() { k.sendOffset(x, format.Partition{Topic: in.partition.Topic, Index: maxPartitionsOfTopic}, 0) })
	}

	aborts, dies, patience := k.faulty && k.chance(k.transactions.mix.aborts), k.strikes(dyingProducers, 0.05), lane.Never
	if dies || aborts && k.chance(0.6) {
		patience = oneOf(k.world, k.between(0, 4*k.scenario.latency.most+2*k.scenario.clientDelay), k.upTo(2*k.transactions.mix.patience))
	}
	if k.lagging {
		aborts, patience = true, 150*ms
	}
	k.waitFor(patience, &k.news, func() bool { return tasks == 0 || x.refusal != nil })
	if x.stopped = true; dies {
		return false
	}
	k.note(abortedInFlight, k.hangUpBusy())
	if k.faulty && k.id.timeout <= longestTimeout && k.chance(0.02) {
		k.wait(k.between(k.id.timeout/2, 3*k.id.timeout/2))
	}
	if x.wish = committed; aborts || x.refusal != nil {
		x.wish = aborted
	}
	return k.end(x)
}

func (x *txn) goesOn() bool { return !x.stopped }

// refuse takes an error after which a transaction cannot commit. A takeover or a move is no reason for one.
func (k *worker) refuse(x *txn, err error, reused bool) {
	if x.stopped && x.wish == undecided || x.refusal != nil {
		return
	}
	x.refusal = err
	k.tracef("%v is refused: %v", x, err)
	// A shard counts time in ticks.
	mayTimeOut := k.now-x.beganAt+shardTickInterval >= k.id.timeout || k.scenario.has(badClocks) && k.id.timeout <= longestTimeout
	isFence := err == lane.ErrOldProducerEpoch || errors.Is(err, kerr.ProducerFenced) || errors.Is(err, kerr.InvalidProducerEpoch) ||
		k.id.aged && errors.Is(err, kerr.InvalidProducerIDMapping)
	isClosed := err == lane.ErrPartClosed || errors.Is(err, kerr.UnknownProducerID)
	switch {
	case (isFence || isClosed) && (k.note(fencedByInstance, k.id.inits > k.inits) || k.note(timedOut, mayTimeOut)):
	case (reused || x.unswept) && (isClosed || err == lane.ErrOutOfOrder || err == lane.ErrTooLate):
		k.note(reuseRefusedInPart, isClosed)
	case k.note(fencedByGroup, k.job.joins && isOfMembership(err)):
	case k.note(partOfDeletedTopic, err == errDeleted):
	default:
		k.failf("needless abort: %v is refused after %v: %v", x, k.now-x.beganAt, err)
	}
}

var errDeleted = errors.New("the topic is deleted")

func isOfMembership(err error) bool {
	return errors.Is(err, kerr.IllegalGeneration) || errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, kerr.FencedInstanceID)
}

// add is AddPartitionsToTxn or AddOffsetsToTxn, which only TV1 has.
func (k *worker) add(x *txn, place part.Place) bool {
	if k.ownEpochs {
		return true
	}
	request := transaction.AddRequest{ID: k.id.name, From: x.epoch, Places: []part.Place{place}}
	_, err := askShard(&k.dialer, k.idShard(), forID, x.goesOn, func(n *node, origin *deputy.Origin) func() (struct{}, error) {
		t, pending := n.holder(hosting(k.idShard())), n.coordinator.For(origin).Add(request)
		n.note(addAtZombie, t != nil && t.superseded())
		return func() (struct{}, error) {
			_, err := answerOf(n, pending)
			if n.tracef("%v adds %v to %v: %v", n, place, x, err); err == nil && !k.caughtUp(x, t) {
				err = kerr.ConcurrentTransactions
			}
			return struct{}{}, err
		}
	})
	if err != nil && !x.stopped {
		k.refuse(x, err, false)
	}
	x.added = x.added || err == nil && !x.stopped
	return err == nil
}

// produce sends a partition's batches, several at once, until they are acknowledged.
func (k *worker) produce(x *txn, p format.Partition) {
	for ; !x.stopped; k.wait(retryBackoff) {
		if k.truth.catalog.TopicByID(p.Topic) == nil {
			k.refuse(x, errDeleted, false)
			return
		}
		l := k.dialLeader(p)
		if l == nil || x.stopped {
			continue
		}
		var sent []*attempt
		for _, b := range x.writes {
			if b.partition == p && !b.acked {
				a := &attempt{write: b, line: l}
				a.exchange, sent = k.send(l, a.arrive), append(sent, a)
			}
		}
		for ; len(sent) > 0 && k.awaitReply(sent[0].exchange) && !x.stopped && sent[0].Err == nil; sent = sent[1:] {
			sent[0].acked = true
			delete(k.givenUp, p)
		}
		if len(sent) == 0 || x.stopped {
			return
		}
		if a := sent[0]; a.answered && !isRetriable(a.Err) {
			k.refuse(x, a.Err, a.reuses)
			return
		}
		delete(k.leaders, p)
	}
}

// isRetriable is as package kafka has it.
func isRetriable(err error) bool {
	final := []error{lane.ErrOutOfOrder, lane.ErrDuplicate, lane.ErrTooLate, lane.ErrOldProducerEpoch, lane.ErrPartClosed, lane.ErrNotAdded, format.ErrTooLarge}
	return !slices.ContainsFunc(final, func(other error) bool { return errors.Is(err, other) })
}

// An attempt is one Produce request of a write.
type attempt struct {
	lane.Append
	*write
	*exchange
	line  *line
	reply func()
	// retries says that the write was stored when this came.
	retries bool
}

func (a *attempt) arrive(reply func()) {
	n, k := a.line.node, a.txn.worker
	a.Append = lane.Append{
		Partition: a.partition, Batch: a.bytes, Digest: a.bytes.Digest(), RetriesLate: k.ownEpochs || !k.reuses, Waiter: a,
		TransactionalID: k.id.name, RaisesEpochs: k.ownEpochs, Sender: lane.Sender{Connected: a.line.since[n]},
	}
	t := n.holder(holding(a.partition))
	a.reply, a.retries = reply, a.part != nil
	n.note(retryAtZombie, (a.retries || a.reuses) && t != nil && t.superseded())
	n.forward(func(c *forward.Core) { c.Append(&a.Append) })
}

// Done judges the node's answer, whether or not it will reach the client. A late batch of an aborted
// transaction may be acknowledged for the one that has its sequence and its events, since nobody waits for it.
func (a *attempt) Done() {
	n := a.line.node
	n.tracef("%v answers %v: offset %d, error %v", n, a.write, a.Offset, a.Err)
	n.note(retryInPart, a.Err == nil && a.retries)
	n.note(lateBatchRefused, a.Err == lane.ErrOldRoute && a.txn.ends > 0)
	if a.Err == nil && !a.txn.stopped && (a.part == nil || a.offset != a.Offset) {
		n.failf("false ack: %v acknowledges %v at offset %d, where it is not", n, a.write, a.Offset)
	}
	if a.Err == lane.ErrOldRoute {
		a.line.reset()
	}
	a.reply()
}

// sendOffset is TxnOffsetCommit. The offset's metadata names its transaction.
func (k *worker) sendOffset(x *txn, p format.Partition, offset int64) bool {
	request := group.PendRequest{
		Group: k.job.name, From: k.member, Producer: part.Producer{TransactionalID: k.id.name, ID: x.epoch.ProducerID, Epoch: x.epoch.Number},
		Commits: []group.Commit{{Partition: p, Offset: offset, Metadata: fmt.Sprint(x.number)}}, NeedsAdd: !k.ownEpochs,
	}
	var over bool
	_, err := askShard(&k.dialer, k.groupShard(), forGroup, x.goesOn, func(n *node, origin *deputy.Origin) func() (struct{}, error) {
		late, pending := over, n.groups.For(origin).Pend(request)
		n.tracef("%v gets offset %d of %v", n, offset, x)
		return func() (struct{}, error) {
			errs, err := answerOf(n, pending)
			n.tracef("%v answers offset %d of %v: %v, %v", n, offset, x, errs, err)
			n.note(lateOffsetsRefused, late && errors.Is(err, deputy.ErrOldConnection))
			return struct{}{}, errors.Join(append(errs, err)...)
		}
	})
	if over = true; err != nil && !x.stopped {
		k.refuse(x, err, false)
	}
	return err == nil
}

// end sends EndTxn until it is answered, and reports whether the worker goes on. Under TV1 a client sends none if it has added nothing.
func (k *worker) end(x *txn) bool {
	next, err := x.epoch, error(nil)
	if k.ownEpochs || x.added {
		next, err = askShard(&k.dialer, k.idShard(), forID, k.repeatsEnd(x), func(n *node, origin *deputy.Origin) func() (transaction.Epoch, error) {
			return k.serveEnd(n, origin, x)
		})
	}
	switch {
	case x.outrun:
		k.outran = x
		k.settle(x, committed, "a part has been told so")
		return true
	case errors.Is(err, kerr.InvalidTxnState) && (x.addedAtZombie || x.writesToDeleted()):
		return k.init()
	case err != nil:
		x.refusal = nil
		if k.refuse(x, err, false); k.id.inits == k.inits {
			k.settle(x, aborted, "its EndTxn is refused")
		}
		return k.init()
	case isOfMembership(x.refusal):
		return false
	case x.wish == committed && (k.ownEpochs || x.added):
		k.note(committedTV1, !k.ownEpochs)
		k.note(committedTV2, k.ownEpochs)
		k.note(committedOffsets, x.input != nil)
		k.job.committedAt = x.beganAt
	}
	k.note(abortedByWish, x.wish == aborted && x.refusal == nil)
	if next != k.epoch && !k.ownEpochs { // it has timed out, which a TV1 client hears of at its next request
		return k.init()
	} else if next != k.epoch {
		k.beginEpoch(next)
		return true
	}
	k.tainted = k.tainted || x.wish == aborted && x.added
	unacked := false
	for _, b := range slices.Backward(x.writes) {
		if !b.acked {
			unacked, k.sequences[b.partition], k.givenUp[b.partition] = true, b.bytes.BaseSequence(), b
		}
	}
	return x.refusal == nil && (!unacked || k.reuses) || k.init()
}

func (x *txn) writesToDeleted() bool {
	return slices.ContainsFunc(x.writes, func(b *write) bool { return x.worker.truth.catalog.Deleted(b.partition.Topic) })
}

// serveEnd judges the node's answer, whether or not it will reach the client.
func (k *worker) serveEnd(n *node, origin *deputy.Origin, x *txn) func() (transaction.Epoch, error) {
	t := n.holder(hosting(k.idShard()))
	if t != nil && n.chance(0.3) {
		n.ambushEnd()
	}
	n.note(endAtZombie, t != nil && t.superseded())
	n.tracef("%v is asked that %v be %s", n, x, x.wish)
	request := transaction.EndRequest{ID: k.id.name, From: x.epoch, Commit: x.wish == committed, OwnEpoch: k.ownEpochs}
	if request.NeedsSpare() {
		request.Spare = k.spareProducerID()
	}
	late, pending := k.current != x, n.coordinator.For(origin).End(request)
	return func() (transaction.Epoch, error) {
		next, err := answerOf(n, pending)
		n.tracef("%v ends %v: %v, %v", n, x, next, err)
		n.note(lateEndRefused, late && errors.Is(err, deputy.ErrOldConnection))
		if err == nil {
			n.note(lateEndAnswered, late)
			n.note(endRepeated, x.ends > 0)
			x.ends++
			evidence := fmt.Sprintf("%v answers its EndTxn", n)
			n.settle(x, x.wish, evidence)
			n.judgeOver(x, evidence)
		}
		return next, err
	}
}
