/*
 * Transactions: one transactional id runs two of them, while owners change and messages come late.
 *
 * The first transaction writes to two places, and may commit or abort at any point. The second writes to one
 * of them, the shared one. That is a partition, or with OFFSETS a group. Either transaction may time out, and
 * a new instance of the producer may fence the first while that carries on.
 *
 * lane.pml shows that a lane is one sequence of records, of which a zombie's never become part. So here a place
 * is a log of which a prefix is committed. The shard speaks only of what it has committed, so its step is
 * atomic: a record that is lost in a takeover is a request that has yet to arrive.
 *
 * TV2 selects KIP-890's protocol, and the default is the older TV1. A macro named WITHOUT_... removes one rule,
 * and one named WITNESS_... fails on reaching something that must be possible. spec/checks lists them.
 */

#ifndef TAKEOVERS
#define TAKEOVERS 2 /* of the shared place and of the shard, in all; 3 at most */
#endif
#ifndef PARTS
#define PARTS 8 /* 14 at most; a search that needs more ends undecided */
#endif
#define ENTRIES 10
#define NONE    15

#ifdef TV2
#define is_tv2 true
#else
#define is_tv2 false
#endif

#ifdef OFFSETS
#define is_group(place) (place == SHARED)
#else
#define is_group(place) false
#endif

#define bit(n)      (1 << (n))
#define has(set, n) ((set & bit(n)) != 0)

byte takeovers; /* so far */
short i, j, k;  /* scratch, and zero between steps */

/* ---- The producer ---- */

/* Its writes are batches, or offsets that rise in this order. Only with TWO_WRITES is there a SECOND. */
#define FIRST  0
#define SECOND 1
#define ASIDE  2 /* the first transaction's write to the other place */
#define NEXT   3 /* the second transaction's */
#define WRITES 4

#define SHARED 0
#define OTHER  1

#ifdef TWO_WRITES
#define LAST SECOND
#else
#define LAST FIRST
#endif

#define txn_of(w)    (w == NEXT -> 1 : 0)
#define place_of(w)  (w == ASIDE -> OTHER : SHARED)
#define writes_of(t) (t == 1 -> bit(NEXT) : bit(FIRST) | bit(LAST) | bit(ASIDE))

#define COMMIT 1
#define ABORT  2

#define UNBORN   0
#define SENDING  1
#define ENDING   2 /* it has chosen an outcome, its wish */
#define RECORDED 3 /* the shard's owner has its EndTxn, and owes the answer */
#define ANSWERED 4

typedef Txn { unsigned epoch : 3; unsigned phase : 3; unsigned wish : 2 }
Txn txns[2];
byte acked;  /* the set of writes */
bool fenced; /* by a timeout or a new instance */
bool starting; /* a new instance waits for the answer to InitProducerId */

/* A TV1 producer that gave up on a batch uses its sequence again, as librdkafka does. */
#define sequence_of(w) (w == SECOND -> 1 : (w == NEXT && txns[1].epoch == txns[0].epoch -> has(acked, FIRST) + has(acked, SECOND) : 0))
#define is_awaited(w)  (txns[txn_of(w)].phase == SENDING && !has(acked, w) && (w != SECOND || has(acked, FIRST)))

/* ---- Connections (rule 8) ---- */

/*
 * They are numbered as they are accepted, and the producer uses the newest. An owner remembers which carried
 * the id's last request, and which existed then. One request may be abandoned in a connection, and arrive later.
 */
typedef Wire { unsigned newest : 4; unsigned carried : 4; unsigned existed : 4; unsigned abandoned : 4; bool was_abandoned }
Wire to_shard, to_group;
byte abandoned_write;

#define trusts(wire, c) (c == wire.carried || c > wire.existed)
#define has_late(wire)  (wire.abandoned != 0)

inline abandon(wire) {
	wire.was_abandoned = true;
	wire.abandoned = wire.newest;
	wire.newest++
}

/* A live producer whose connection is closed opens another. */
inline carry(wire) {
	wire.newest = wire.newest + !trusts(wire, wire.newest);
	wire.carried = wire.newest;
	wire.existed = wire.newest
}

inline distrust_all(wire) {
	wire.carried = 0;
	wire.existed = wire.newest
}

inline change_owner(wire) {
	distrust_all(wire);
#ifdef WITHOUT_RULE_8_AFTER_TAKEOVERS
	wire.existed = 0
#endif
}

/* With no request abandoned, the numbers tell nothing. */
inline renumber(wire) {
	if
	:: !has_late(wire) -> wire.newest = 1; wire.carried = 1; wire.existed = 1
	:: else
	fi
}

/* ---- Parts ---- */

/*
 * A part's number stands for its name, which no other ever has. The other place has only part 0.
 * A message that was once sent may arrive at any time, and again.
 */
#define LISTED 3

typedef Part {
	unsigned epoch   : 3; /* the producer's */
	unsigned born    : 2; /* in which term: a place's owners are numbered from 0 */
	unsigned fate    : 2; /* its marker, committed or not */
	unsigned asked   : 4; /* messages: the terms whose owners have asked to enlist it, */
	unsigned granted : 4; /* those that were told yes, */
	unsigned told    : 3; /* and the outcomes that were sent */
	unsigned status  : 2; /* at the shard: 0, LISTED in the current transaction, or the outcome that is kept */
	unsigned term    : 2  /* at the shard: of the last owner to enlist it */
}
Part parts[PARTS];
byte opened; /* in the shared place */

#define place_of_part(p) (p == 0 -> OTHER : SHARED)

/* ---- Places ---- */

#define MARKER 4

typedef Entry { unsigned write : 3; unsigned sequence : 2; unsigned part : 4 }

typedef Place {
	Entry log[ENTRIES];
	unsigned length : 4;
	unsigned stored : 4;  /* how much of the log is committed */
	unsigned term   : 2;
	bool enlisted;        /* in the owner's memory: the shard has said yes to the open part */
	bool unswept;         /* at the shard */
	bool shut;            /* the first transaction's connections are no longer heard */
	bool knows_nonce      /* in the owner's memory: it has had a Sweep for the last abort, of any of its lane's partitions */
}
Place places[2];

#define here(x)          places[x]
#define entry(x, n)      places[x].log[n]
#define last_of(x, n)    places[x].log[(n > 0 -> n - 1 : 0)]
#define open_in(x, n)    (n > 0 && last_of(x, n).write != MARKER -> last_of(x, n).part : NONE)
#define open_part(x)     open_in(x, here(x).length)
#define open_in_store(x) open_in(x, here(x).stored)
#define is_open(p)       (open_part(place_of_part(p)) == p)

/* The last owner to be replaced, if it had a committed part that was open and enlisted: how much it has of the log. */
byte zombie_stored;

inline append(x, w, s, p) {
	entry(x, here(x).length).write = w;
	entry(x, here(x).length).sequence = s;
	entry(x, here(x).length).part = p;
	here(x).length++
}

#define the_open(x) parts[last_of(x, here(x).length).part]

#ifdef WITHOUT_RULE_3_ONE_EPOCH
#define fits_epoch(x, w) true
#else
#define fits_epoch(x, w) (the_open(x).epoch == txns[txn_of(w)].epoch)
#endif

#ifdef WITHOUT_RULE_5_WAITING
#define is_settled(x) true
#else
#define is_settled(x) (here(x).enlisted || the_open(x).born == here(x).term)
#endif

#define has_room_for(w) (open_part(place_of(w)) == NONE || fits_epoch(place_of(w), w) && is_settled(place_of(w)))

/* The first write of a part is appended at once, and the shard is asked meanwhile. */
inline add(w) {
	j = place_of(w);
	k = open_part(j);
	if
	:: k == NONE ->
		opened = opened + (j == SHARED);
		k = (j == SHARED -> opened : 0);
		parts[k].epoch = txns[txn_of(w)].epoch;
		parts[k].born = here(j).term;
		parts[k].asked = parts[k].asked | bit(here(j).term)
	:: else
	fi;
	i = (is_group(j) -> 0 : sequence_of(w));
	append(j, w, i, k)
}

inline close(x, outcome) {
	k = open_part(x);
	parts[k].fate = outcome;
	here(x).enlisted = false;
	append(x, MARKER, 0, k)
}

inline take_over_place() {
	takeovers++;
	zombie_stored = (here(SHARED).enlisted && open_in_store(SHARED) == open_part(SHARED) && !is_group(SHARED) -> here(SHARED).stored : 0);
	do
	:: here(SHARED).length > here(SHARED).stored ->
		here(SHARED).length--;
		k = here(SHARED).length;
		parts[entry(SHARED, k).part].fate = 0;
#ifdef WITHOUT_RULE_6_EPOCH_IN_NAME
		opened = (open_in(SHARED, k) == NONE -> opened - 1 : opened);
#endif
		entry(SHARED, k).write = 0;
		entry(SHARED, k).sequence = 0;
		entry(SHARED, k).part = 0
	:: else -> break
	od;
	here(SHARED).term++;
	here(SHARED).enlisted = false;
	here(SHARED).knows_nonce = false;
	change_owner(to_group);
#ifdef WITHOUT_RULE_9_AFTER_TAKEOVERS
	here(SHARED).shut = false;
#endif
#ifndef WITHOUT_RULE_5
	if
	:: open_part(SHARED) != NONE -> the_open(SHARED).asked = the_open(SHARED).asked | bit(here(SHARED).term)
	:: else
	fi
#endif
}

/* ---- The shard ---- */

byte epoch;        /* the id's */
byte last_outcome; /* of the EndTxn that raised it to this, if one did */

#define for_each_part(p)  for (p : 0 .. PARTS - 1)

/* The one record that ends a transaction. */
inline end_txn(outcome, raises) {
	for_each_part(k) {
		if
		:: parts[k].status == LISTED -> parts[k].status = outcome; parts[k].told = parts[k].told | bit(outcome)
		:: else
		fi
	}
	epoch = epoch + raises;
	last_outcome = 0;
#ifndef WITHOUT_RULE_9_NEW_NONCE
	here(SHARED).knows_nonce = here(SHARED).knows_nonce && outcome != ABORT;
#endif
#ifndef WITHOUT_RULE_9
	here(SHARED).unswept = !raises && (outcome == ABORT || here(SHARED).unswept);
	here(OTHER).unswept = !raises && (outcome == ABORT || here(OTHER).unswept)
#endif
}

inline serve_end(t) {
	if
	:: txns[t].epoch == epoch -> end_txn(txns[t].wish, is_tv2); last_outcome = (is_tv2 -> txns[t].wish : 0)
	:: else
	fi
}

#define may_end(t) (txns[t].epoch == epoch || txns[t].epoch + 1 == epoch && last_outcome == txns[t].wish)

inline take_over_shard() {
	takeovers++;
	change_owner(to_shard);
	txns[0].phase = (txns[0].phase == RECORDED -> ENDING : txns[0].phase);
	txns[1].phase = (txns[1].phase == RECORDED -> ENDING : txns[1].phase)
}

#define may_take_over (takeovers < TAKEOVERS)
#define shard_has_zombie (takeovers > here(SHARED).term)

/*
 * Rule 7. EndTxn and InitProducerId are answered once the shard keeps no outcome, which is when every marker is committed.
 * An earlier build answers EndTxn sooner: at once under TV2, and under TV1 when the parts' owners have heard the outcome.
 * WITHOUT_RULE_7 does the same. So does EARLIER_BUILD, which checks that all promises but those of order hold beside such a node.
 */
bool keeps_outcome;

/* An owner that has been replaced may say that it has heard, whatever its successor goes on to do. */
#ifdef WITHOUT_LAST_TO_ENLIST
#define zombie_may_answer(x) (here(x).term > 0)
#else
#define zombie_may_answer(x) (here(x).term > the_open(x).term)
#endif

#define has_heard(x) (open_part(x) == NONE || the_open(x).status == 0 || the_open(x).status == LISTED || zombie_may_answer(x))

#if defined(WITHOUT_RULE_7) || defined(EARLIER_BUILD)
#define may_answer (is_tv2 || has_heard(SHARED) && has_heard(OTHER))
#else
#define may_answer (!keeps_outcome)
#endif

#if defined(WITHOUT_RULE_7_FOR_INIT) || defined(EARLIER_BUILD)
#define may_answer_init true
#else
#define may_answer_init (!keeps_outcome)
#endif

/* ---- The group (KIP-447) ---- */

bool rebalanced;        /* the producer's consumer has lost its input to another */
byte resumed = NONE;    /* the offset that the other fetched */
byte committed_offset;  /* the last write that has taken effect, plus 1 */

#ifdef WITHOUT_GENERATION_CHECK
#define is_member true
#else
#define is_member (!rebalanced)
#endif

#ifdef WITHOUT_STABLE_OFFSET_FETCH
#define has_no_pending_offsets true
#else
#define has_no_pending_offsets (open_in_store(SHARED) == NONE)
#endif

/* ---- A read_committed reader of the shared partition ---- */

/*
 * A fetch changes nothing, so every one that could be made is tried in every state: from any offset, with a reply
 * that ends anywhere. The reader does as Kafka's clients do. From an abort's first offset on it drops the producer's
 * batches, until it meets an abort marker.
 */
byte from, to, stable, first;
bool dropping;

inline find_stable_offset(n) {
	stable = n;
#ifndef WITHOUT_STABLE_OFFSET
	do
	:: stable > 0 && entry(SHARED, stable - 1).write != MARKER -> stable--
	:: else -> break
	od
#endif
}

#if defined(WITHOUT_LEAVING_OUT_OLD_ABORTS)
#define is_sent(begins, marker) (begins < to)
#elif defined(WITHOUT_ABORTS_BEGUN_EARLIER)
#define is_sent(begins, marker) (begins < to && begins >= from)
#elif defined(WITHOUT_ABORTS_MARKED_LATER)
#define is_sent(begins, marker) (marker < to && marker >= from)
#else
#define is_sent(begins, marker) (begins < to && marker >= from)
#endif

#define fate_at(n) parts[entry(SHARED, n).part].fate

inline fetch() {
	/* k is the set of first offsets in the reply's list of aborts. */
	k = 0;
	first = 0;
	for (i : 0 .. here(SHARED).stored - 1) {
		if
		:: entry(SHARED, i).write == MARKER ->
			k = k | (fate_at(i) == ABORT && is_sent(first, i) -> bit(first) : 0);
			first = i + 1
		:: else
		fi
	}
	dropping = false;
	for (i : from .. to - 1) {
		dropping = dropping || (k & (bit(i + 1) - 1)) != 0;
		k = k & ~(bit(i + 1) - 1);
		if
		:: entry(SHARED, i).write == MARKER -> dropping = dropping && fate_at(i) != ABORT
		:: else -> assert(fate_at(i) == (dropping -> ABORT : COMMIT))
		fi
	}
}

inline check_readers() {
#ifdef WITHOUT_ONE_MOMENT
	find_stable_offset(here(SHARED).length); /* which is newer than the aborts */
	stable = (stable < here(SHARED).stored -> stable : here(SHARED).stored);
#else
	find_stable_offset(here(SHARED).stored);
#endif
	for (to : 1 .. stable) {
		for (from : 0 .. to - 1) { fetch() }
	}
	from = 0; to = 0; stable = 0; first = 0; dropping = false
}

/* ---- The promises ---- */

byte taken, pending, dropped; /* the sets of writes that are in a committed part, an open one, and an aborted one */

#define is_committed(t) ((taken & writes_of(t)) != 0 || txns[t].phase == ANSWERED && txns[t].wish == COMMIT)
#define is_whole(t)     ((writes_of(t) & ~(taken | pending)) == 0)

/* Somebody will see to an open part: the shard has it on record, or its owner is still asking. */
#define is_cared_for(x) (open_part(x) == NONE || the_open(x).status != 0 || !here(x).enlisted && has(the_open(x).asked, here(x).term))

/*
 * Order. Whoever asks a place is answered from what it has committed, which is all that a takeover keeps. The first transaction
 * must be there whole once its commit is answered, and so must any of it that commits, once the second has begun.
 */
#define is_over (txns[0].phase == ANSWERED || txns[1].phase != UNBORN)

inline check_order() {
	k = 0; /* the set of writes that have a commit marker in the store */
	for (j : SHARED .. OTHER) {
		for (i : 0 .. here(j).stored - 1) {
			k = k | (parts[entry(j, i).part].fate == COMMIT && entry(j, i).part != open_in_store(j) -> bit(entry(j, i).write) : 0)
		}
	}
	assert(!(is_over && is_committed(0)) || (writes_of(0) & ~k) == 0)
}

inline check_promises() {
	for (j : SHARED .. OTHER) {
		for (i : 0 .. here(j).length - 1) {
			k = entry(j, i).write;
			if
			:: k == MARKER
			:: k != MARKER && parts[entry(j, i).part].fate == COMMIT ->
				assert(is_group(j) || !has(taken, k)); /* once */
				taken = taken | bit(k)
			:: k != MARKER && parts[entry(j, i).part].fate == ABORT -> dropped = dropped | bit(k)
			:: else -> pending = pending | bit(k)
			fi
		}
		assert(is_cared_for(j))
	}
	for (i : 0 .. 1) {
		assert(!is_committed(i) || txns[i].wish == COMMIT); /* only if asked */
		assert(!is_committed(i) || is_whole(i))             /* all or nothing, and as answered */
	}
	assert((dropped & ~(taken | pending)) == 0 || fenced || txns[0].wish == ABORT); /* a takeover aborts nothing */
	assert(resumed == NONE || resumed == committed_offset);                         /* no input is processed twice */
#ifndef EARLIER_BUILD
	check_order();
#endif
#ifdef WITNESS_BOTH_COMMIT
	assert(!(taken == (writes_of(0) | writes_of(1)) && here(SHARED).term == TAKEOVERS));
#endif
#ifdef WITNESS_COMMIT_AFTER_ABORT
	assert(!(has(taken, NEXT) && has(dropped, FIRST) && !fenced));
#endif
#ifdef WITNESS_RESUMED
	assert(resumed != LAST + 1);
#endif
	taken = 0; pending = 0; dropped = 0
}

inline commit_entry(x) {
	k = here(x).stored;
	here(x).stored++;
	if
	:: is_group(x) && entry(x, k).write == MARKER && fate_at(k) == COMMIT ->
		k = entry(x, k - 1).write;
		assert(k != FIRST || LAST == FIRST); /* a transaction's last offset is the one that counts */
		assert(k + 1 >= committed_offset);
		committed_offset = k + 1
	:: else
	fi
}

/* ---- After each step ---- */

/* Only to shorten the search: what cannot be lost is committed at once. */
inline hurry() {
	here(OTHER).stored = here(OTHER).length;
	do
	:: !may_take_over && here(SHARED).stored < here(SHARED).length && is_group(SHARED) -> commit_entry(SHARED)
	:: else -> break
	od
}

/*
 * The shard forgets an outcome as soon as it may (rule 6). Unless STRAYS is defined, the messages about a finished part
 * vanish too, which shortens the search a good deal. The smaller searches with STRAYS show that they do no harm.
 */
inline forget_finished() {
	j = 0; /* the set of unfinished parts */
#ifndef WITHOUT_RULE_6_KEEPING
	for (i : here(SHARED).stored .. here(SHARED).length - 1) { j = j | bit(entry(SHARED, i).part) }
#endif
	j = j | (open_part(SHARED) == NONE -> 0 : bit(open_part(SHARED))) | (open_part(OTHER) == NONE -> 0 : bit(0));
	keeps_outcome = false;
	for_each_part(k) {
		if
		:: !has(j, k) ->
#ifdef STRAYS
			parts[k].status = (parts[k].status == LISTED -> LISTED : 0);
#else
			parts[k].status = 0; parts[k].asked = 0; parts[k].granted = 0; parts[k].told = 0;
#endif
			parts[k].term = 0
		:: else
		fi;
		keeps_outcome = keeps_outcome || parts[k].status == COMMIT || parts[k].status == ABORT
	}
}

inline answer_init() {
	if
	:: starting && may_answer_init -> starting = false; txns[1].phase = SENDING; txns[1].epoch = epoch
	:: else
	fi
}

inline finish_step() {
	d_step {
		hurry();
		forget_finished();
		answer_init();
		renumber(to_shard);
		renumber(to_group);
		check_promises();
#ifndef OFFSETS
		check_readers();
#endif
		i = 0; j = 0; k = 0
	}
}

/* ---- Steps ---- */

/* A batch is known by its epoch and sequence. This leaves its offset in i, or NONE, and in k the sequence that is due. */
inline look_up(w, n) {
	i = NONE;
	k = 0;
	for (j : 0 .. n - 1) {
		if
		:: entry(place_of(w), j).write != MARKER && txns[txn_of(entry(place_of(w), j).write)].epoch == txns[txn_of(w)].epoch ->
			i = (entry(place_of(w), j).sequence == sequence_of(w) -> j : i);
			k++
		:: else
		fi
	}
}

/* Rule 1. */
#if defined(WITHOUT_RULE_1_ENLISTED)
#define may_ack(x, n) (n < here(x).stored && entry(x, n).part == open_part(x))
#elif defined(WITHOUT_RULE_1_OPEN)
#define may_ack(x, n) (n < here(x).stored && (entry(x, n).part != open_part(x) || here(x).enlisted))
#else
#define may_ack(x, n) (n < here(x).stored && entry(x, n).part == open_part(x) && here(x).enlisted)
#endif

/* A batch may arrive at any time and again, even after its transaction has ended. */
inline produce(w) {
	look_up(w, here(place_of(w)).length);
	if
	:: i == NONE && k == sequence_of(w) && has_room_for(w) && !(txn_of(w) == 0 && here(place_of(w)).shut) -> add(w)
	:: i != NONE && is_awaited(w) && may_ack(place_of(w), i) -> acked = acked | bit(w)
	:: else
	fi
}

/*
 * A zombie can commit no batch, but it can take one for a retry. That is harmless where a sequence is never
 * used again. Under TV1 an owner confirms its lane before it acknowledges a retry.
 */
#if defined(TV2) || defined(WITHOUT_RULE_1_CONFIRMING)
#define zombie_may_ack (zombie_stored > 0)
#else
#define zombie_may_ack false
#endif

inline produce_to_zombie(w) {
	look_up(w, zombie_stored);
	if
	:: i != NONE && entry(SHARED, i).part == open_in(SHARED, zombie_stored) -> acked = acked | bit(w)
	:: else
	fi
}

/* Offsets have no sequence, so a retry is just written again. A producer whose part was aborted gives up. */
inline send_offsets(w) {
	k = false;
	for (j : 0 .. here(SHARED).length - 1) { k = k || entry(SHARED, j).write == w && fate_at(j) != 0 }
	i = (here(SHARED).length > 0 && last_of(SHARED, here(SHARED).length).write == w -> here(SHARED).length - 1 : NONE);
	if
	:: i == NONE && !k && is_member && has_room_for(w) -> carry(to_group); add(w)
	:: i != NONE && may_ack(SHARED, i) -> carry(to_group); acked = acked | bit(w)
	:: else
	fi
}

#ifdef WITHOUT_RULE_8_FOR_OFFSETS
#define hears_late_offsets true
#else
#define hears_late_offsets trusts(to_group, to_group.abandoned)
#endif

#if defined(TV2) || defined(WITHOUT_RULE_8)
#define hears_late_end true
#else
#define hears_late_end trusts(to_shard, to_shard.abandoned)
#endif

#define is_write(w) (w != SECOND || LAST == SECOND)

active [WRITES] proctype Write() {
#define w _pid
	do
	:: atomic {
		if
		:: d_step { is_write(w) && !is_group(place_of(w)) && txns[txn_of(w)].phase != UNBORN -> produce(w) }
		:: d_step { is_write(w) && place_of(w) == SHARED && is_awaited(w) && zombie_may_ack -> produce_to_zombie(w) }
#ifdef OFFSETS
		:: d_step { is_write(w) && is_group(place_of(w)) && is_awaited(w) -> send_offsets(w) }
		:: d_step { w <= LAST && is_awaited(w) && !to_group.was_abandoned -> abandon(to_group); abandoned_write = w }
		:: d_step {
			has_late(to_group) && w == abandoned_write && hears_late_offsets && is_member && has_room_for(w) ->
			to_group.abandoned = 0;
			abandoned_write = 0;
			add(w)
		}
#endif
		fi;
		finish_step()
	}
	od
#undef w
}

#ifdef WITHOUT_RULE_3_REFUSING
#define is_current(p) true
#else
#define is_current(p) (parts[p].epoch == epoch)
#endif

/* A part whose outcome is kept gets that for an answer, and it is on its way already. */
inline enlist(p, asker) {
	if
	:: parts[p].status == COMMIT || parts[p].status == ABORT
	:: else ->
		if
		:: is_current(p) && !here(place_of_part(p)).unswept ->
			parts[p].status = LISTED;
			parts[p].term = (asker > parts[p].term -> asker : parts[p].term);
			parts[p].granted = parts[p].granted | bit(asker)
		:: else -> parts[p].told = parts[p].told | bit(ABORT)
		fi
	fi
}

#ifdef WITHOUT_RULE_6_NAMING
#define is_meant(p) (open_part(place_of_part(p)) != NONE)
#else
#define is_meant(p) is_open(p)
#endif

/* Rule 4. A part that a zombie enlisted, or that a late request enlisted again, is no reason to time out. */
#ifdef WITHOUT_RULE_4_LOOKING
#define may_time_out(p) (parts[p].status == LISTED)
#else
#define may_time_out(p) (parts[p].status == LISTED && is_open(p))
#endif

#ifdef WITHOUT_RULE_4
#define timeout_raises false
#else
#define timeout_raises true
#endif

#define is_idle (txns[0].phase == ANSWERED && txns[1].phase == UNBORN)

inline time_out() {
#ifdef STRAYS
	assert(!is_idle); /* a producer is not fenced between its transactions */
#endif
	fenced = true;
	end_txn(ABORT, timeout_raises)
}

active [PARTS] proctype Messages() {
#define p (_pid - WRITES)
#define x place_of_part(p)
	do
	:: atomic {
		if
		:: d_step { has(parts[p].asked, 0) -> enlist(p, 0) }
		:: d_step { has(parts[p].asked, 1) -> enlist(p, 1) }
		:: d_step { has(parts[p].asked, 2) -> enlist(p, 2) }
		:: d_step { has(parts[p].asked, 3) -> enlist(p, 3) }
		:: d_step { has(parts[p].granted, here(x).term) && is_open(p) && !here(x).enlisted -> here(x).enlisted = true }
		:: d_step { has(parts[p].told, COMMIT) && is_meant(p) -> close(x, COMMIT) }
		:: d_step { has(parts[p].told, ABORT) && is_meant(p) -> close(x, ABORT) }
		:: d_step { may_time_out(p) -> time_out() }
#ifdef WITHOUT_RULE_2_COMMITTED_ENLISTMENTS
		:: d_step { parts[p].asked && is_current(p) && may_take_over -> parts[p].granted = parts[p].asked; take_over_shard() }
#endif
#ifdef WITHOUT_RULE_2_COMMITTED_OUTCOMES
		:: d_step {
			parts[p].status == LISTED && txns[0].phase == ENDING && may_take_over ->
			parts[p].told = parts[p].told | bit(txns[0].wish);
			take_over_shard()
		}
#endif
#ifdef WITHOUT_RULE_2_CONFIRMING_REFUSALS
		/* The zombie never learned of the part's epoch. */
		:: d_step { parts[p].asked && parts[p].epoch > 0 && shard_has_zombie -> parts[p].told = parts[p].told | bit(ABORT) }
#endif
#ifdef WITHOUT_RULE_6_NEW_ENOUGH
		/* A zombie that is older than the part has never seen it, and so calls it finished. */
		:: d_step { parts[p].born > 0 && parts[p].status != LISTED -> parts[p].status = 0 }
#endif
		fi;
		finish_step()
	}
	od
#undef p
#undef x
}

/* Rule 9. The owner answers once no part is open, in its memory or in the store, and it has confirmed its lane. */
#ifdef WITHOUT_RULE_9_COMMITTED
#define may_sweep(x) (here(x).unswept && open_part(x) == NONE)
#else
#define may_sweep(x) (here(x).unswept && open_part(x) == NONE && here(x).stored == here(x).length)
#endif

/* A lane shuts connections out at the first Sweep that has a nonce, and not again. A group does so at each. */
inline shut_out(x) {
#ifndef WITHOUT_RULE_9_SHUTTING
	if
	:: is_group(x) -> here(x).shut = true; distrust_all(to_group)
	:: else -> here(x).shut = here(x).shut || !here(x).knows_nonce; here(x).knows_nonce = true
	fi
#else
	skip
#endif
}

inline sweep(x) {
	here(x).unswept = false;
	shut_out(x)
}

#define is_ready(t) (txns[t].phase == SENDING && (acked & writes_of(t)) == writes_of(t))

active proctype Rest() {
	/* The owner has a fence from some earlier abort, which the first transaction's connections pass. */
	d_step { txns[0].phase = SENDING; here(SHARED).knows_nonce = !is_group(SHARED) && !is_tv2; renumber(to_shard); renumber(to_group) }
	do
	:: atomic {
		if
		:: d_step { txns[0].phase == SENDING -> txns[0].phase = ENDING; txns[0].wish = ABORT }
		:: d_step { is_ready(0) -> txns[0].phase = ENDING; txns[0].wish = COMMIT }
		:: d_step { is_ready(1) -> txns[1].phase = ENDING; txns[1].wish = COMMIT }
		:: d_step { txns[0].phase == ENDING && may_end(0) -> carry(to_shard); serve_end(0); txns[0].phase = RECORDED }
		:: d_step { txns[1].phase == ENDING && may_end(1) -> carry(to_shard); serve_end(1); txns[1].phase = RECORDED }
		:: d_step { txns[0].phase == RECORDED && may_answer -> txns[0].phase = ANSWERED }
		:: d_step { txns[1].phase == RECORDED && may_answer -> txns[1].phase = ANSWERED }
		:: d_step { txns[0].phase == ENDING && !to_shard.was_abandoned -> abandon(to_shard) }
		:: d_step { has_late(to_shard) && hears_late_end -> to_shard.abandoned = 0; serve_end(0) }
		:: d_step { is_idle && !starting -> txns[1].phase = SENDING; txns[1].epoch = txns[0].epoch + is_tv2 }
		:: d_step { txns[1].phase == UNBORN && !starting -> fenced = true; starting = true; end_txn(ABORT, true) } /* InitProducerId */
#ifdef WITHOUT_RULE_2_CONFIRMING_ENDS
		/* To a zombie that has seen none of its parts, the second EndTxn looks like the first one again. */
		:: d_step { txns[1].phase == ENDING && txns[0].wish == COMMIT && shard_has_zombie -> txns[1].phase = ANSWERED }
#endif

		:: d_step { here(SHARED).stored < here(SHARED).length -> commit_entry(SHARED) }
		:: d_step { may_sweep(SHARED) -> sweep(SHARED) }
		:: d_step { here(SHARED).unswept && !is_group(SHARED) -> shut_out(SHARED) } /* by another partition's Sweep, or one whose answer is lost */
#ifdef WITHOUT_RULE_9_CONFIRMING
		:: d_step { here(SHARED).unswept && here(SHARED).term > 0 -> here(SHARED).unswept = false } /* a zombie answers */
#endif
		:: d_step { may_take_over -> take_over_place() }
		:: d_step { may_take_over -> take_over_shard() }

#ifdef OFFSETS
		/* A rebalance is a record too, and commits after those before it. */
		:: d_step { !rebalanced && here(SHARED).stored == here(SHARED).length -> rebalanced = true }
		:: d_step { rebalanced && resumed == NONE && has_no_pending_offsets -> resumed = committed_offset }
#endif
		fi;
		finish_step()
	}
	od
}
