/*
 * What a transaction's shard answers, when it changes owner between any two requests, or in the middle of one.
 *
 * transactions.pml has a shard whose every step is committed at once, and a producer that never changes its mind. Here the shard's
 * memory runs ahead of the store, and a move loses the difference. The producer may commit though it has given up on a write,
 * abort when its commit gets no answer, and end a transaction that has written nothing.
 *
 * Places are simpler than there: a write is a part, it arrives once, and markers come with their outcome. The macros are named in the same way.
 */

#ifdef TV2
#define is_tv2 true
#else
#define is_tv2 false
#endif

#define bit(n)      (1 << (n))
#define has(set, n) ((set & bit(n)) != 0)

#define COMMIT 1
#define ABORT  2

/* ---- The producer ---- */

/* The first transaction has a write for each of two places, and may give up on the second. The next writes to either place, or to none. */
#define FIRST 0
#define LATE  1
#define NEXT  2

/* A write is unsent, or one of these, or has an outcome. */
#define SENT    3
#define OPEN    4
#define REFUSED 5

byte writes[3];
byte acked, refused; /* sets of writes: the shard's refusal of an open one may be on its way for any time */
byte txn, wish, next_place;
bool has_added;

#define txn_of(w)   (w == NEXT -> 1 : 0)
#define place_of(w) (w == NEXT -> next_place : w)
#define places      (txn == 0 -> bit(0) | bit(1) : bit(next_place))
#define is_writing  (txn < 2 && wish == 0 && (has_added || is_tv2))

/* ---- The shard ---- */

typedef Records {
	byte epoch, last;
	byte added, unswept;              /* sets of places */
	byte listed, committed, aborted   /* sets of writes */
}
Records memory, store;
bool moved_on; /* only in memory: an Add has come since the last outcome */
bool knows_carrier; /* only in memory: which connection brought the last EndTxn */
bool has_moved;
byte w;        /* scratch */

inline copy(to, from) {
	to.epoch = from.epoch; to.last = from.last; to.added = from.added; to.unswept = from.unswept;
	to.listed = from.listed; to.committed = from.committed; to.aborted = from.aborted
}

inline commit_records() {
	copy(store, memory);
	for (w : FIRST .. NEXT) {
		if
		:: writes[w] == OPEN && has(store.committed, w) -> writes[w] = COMMIT
		:: writes[w] == OPEN && has(store.aborted, w) -> writes[w] = ABORT
		:: else
		fi
	}
	w = 0
}

inline move() {
	copy(memory, store);
	has_moved = true; knows_carrier = false;
#ifdef WITHOUT_REFUSING_IN_DOUBT
	moved_on = true
#else
	moved_on = false
#endif
}

#if defined(TV2)
#define expects(x) (memory.epoch == txn_of(x))
#elif defined(WITHOUT_ADDED_PLACES)
#define expects(x) (memory.last != ABORT || !has(memory.unswept, place_of(x)))
#else
#define expects(x) (memory.last == 0 || has(memory.added, place_of(x)))
#endif

#define has_begun (memory.listed != 0 || memory.added != 0 || moved_on && wish == ABORT)
#define is_repeat (is_tv2 -> memory.epoch > txn : memory.last != 0 && !has_begun)
#define reverses  (is_repeat && memory.last != wish)

#ifdef WITHOUT_SWEEPING_IDLE_PLACES
#define awaits_write false
#else
#define awaits_write ((memory.added & ~(has(memory.listed, NEXT) -> bit(next_place) : memory.listed)) != 0)
#endif

inline end_txn() {
	assert(txn == 0 || !has(memory.listed, LATE)); /* a late write joins no later transaction */
	memory.unswept = (!is_tv2 && (wish == ABORT || awaits_write) -> bit(0) | bit(1) : memory.unswept);
	memory.committed = memory.committed | (wish == COMMIT -> memory.listed : 0);
	memory.aborted = memory.aborted | (wish == ABORT -> memory.listed : 0);
	memory.epoch = (is_tv2 -> txn + 1 : 0);
	memory.last = wish; memory.listed = 0; memory.added = 0;
	moved_on = false; knows_carrier = true
}

inline answer_end() {
	commit_records();
	for (w : FIRST .. NEXT) {
		assert(txn_of(w) != txn || (has(acked, w) -> writes[w] == wish : writes[w] != COMMIT || wish == COMMIT)) /* the answer is true */
	}
#ifdef WITNESS_BOTH_COMMIT
	assert(!(has_moved && writes[FIRST] == COMMIT && writes[LATE] == REFUSED && writes[NEXT] == COMMIT && next_place == LATE));
#endif
	w = 0; wish = 0; has_added = false;
	txn++
}

/* ---- Steps ---- */

active [3] proctype Write() {
#define x _pid
	do
	:: d_step { is_writing && txn == txn_of(x) && writes[x] == 0 -> writes[x] = SENT }
	/* Its owner's inquiry may get no answer, or a zombie's. */
	:: d_step { writes[x] == SENT -> writes[x] = OPEN }
	:: d_step { writes[x] == SENT && !expects(x) -> commit_records(); writes[x] = REFUSED }
	:: d_step { writes[x] == OPEN && !has((memory.listed | memory.committed | memory.aborted), x) ->
		if
		:: expects(x) -> memory.listed = memory.listed | bit(x)
		:: else -> commit_records(); refused = refused | bit(x)
		fi
	}
	:: d_step { writes[x] == OPEN && has(refused, x) -> writes[x] = ABORT }
	:: d_step { writes[x] == OPEN && has(store.listed, x) && is_writing && txn == txn_of(x) -> acked = acked | bit(x) }
	:: d_step { is_writing && txn == txn_of(x) -> assert(writes[x] != REFUSED && !has(refused, x)) } /* a move aborts nothing */
	od
#undef x
}

active proctype Rest() {
	select (next_place : 0 .. 1);
	do
	:: d_step { commit_records() }
	:: d_step { move() }

	/* A sweep shuts out what is on its way, and is answered once nothing is open. */
	:: d_step { txn == 1 && has(memory.unswept, next_place) && writes[next_place] != OPEN ->
		writes[next_place] = (writes[next_place] == SENT -> REFUSED : writes[next_place]);
		memory.unswept = memory.unswept & ~bit(next_place)
	}

	/* Any request may take effect and get no answer. */
	:: atomic { !is_tv2 && txn < 2 && !has_added ->
		moved_on = true;
		memory.added = memory.added | places & ~memory.unswept;
		if
		:: (places & ~memory.added) == 0 ->
#ifndef WITHOUT_COMMITTED_ADDS
			d_step { commit_records() };
#endif
			has_added = true
		:: skip
		fi
	}
	/* A late copy of the first transaction's Add. Whoever knows the carrier refuses it. Any other owner asks for a repeat, which never comes. */
#ifdef WITHOUT_CHALLENGING_ADDS
	:: d_step { !is_tv2 && memory.last != 0 && !knows_carrier -> moved_on = true; memory.added = (bit(0) | bit(1)) & ~memory.unswept }
#endif
	:: d_step { is_writing -> wish = ABORT }
	:: d_step { is_writing && (txn == 0 -> has(acked, FIRST) : has(acked, NEXT) || writes[NEXT] == 0) -> wish = COMMIT }
	:: d_step { txn == 0 && wish == COMMIT -> wish = ABORT }
	:: d_step { wish != 0 && reverses -> assert(txn == 0 && memory.last == COMMIT) } /* nothing else is refused */
	:: atomic { wish != 0 && !reverses ->
		end_txn();
		if
		:: d_step { answer_end() }
		:: skip
		fi
	}
	od
}
