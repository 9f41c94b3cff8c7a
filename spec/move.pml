/*
 * Moves: one partition travels between lanes while owners change and its topic is deleted.
 * The steps are those of internal/log/fold/move.go: release, adopt, finish.
 *
 * A release may also be for a second lane, which adopts other partitions from it.
 *
 * lane.pml shows that a lane is one sequence of records, of which a zombie's never become part. So
 * here a lane is its committed state, and the records that its owner has in flight.
 *
 * A macro named WITHOUT_... removes one rule, and one named WITNESS_... fails on reaching something
 * that must be possible. spec/checks lists them with their verdicts.
 */

#define LANES  3
#define MOVES  3
#define EVENTS 2
#define WINDOW 2 /* records in flight in a lane */
#define NONE   255

/* ---- The catalog ---- */

/* Its first slot creates the topic, on FIRST_LANE, and its second deletes it. */
#define CREATED    1
#define DELETED    2
#define FIRST_LANE 0

byte catalog_slots = CREATED;
bool name_free; /* the deletion is complete */

/* ---- Releases ---- */

/*
 * Releases are numbered from 1, in the order of their commits. That stands for their positions in
 * their lanes, which are only ever compared within one lane.
 */
typedef Release { byte from; byte to; byte also; byte offset }
Release releases[MOVES + 1];
byte released; /* how many */

#define third(a, b) (0 + 1 + 2 - (a) - (b))

inline announce(source, record) {
	released++;
	releases[released].from = source;
	releases[released].to = record.number % LANES;
	releases[released].also = (record.number < LANES -> NONE : third(source, record.number % LANES));
	releases[released].offset = record.offset
}

/* ---- A lane's state, a fold over its records ---- */

mtype = { PLACE, APPEND, RELEASE, ADOPT, ADOPT_NOTHING, FINISH };

typedef Record {
	mtype kind;
	byte number; /* PLACE: catalog slots. RELEASE: the destination, plus LANES if the third lane has a part too. ADOPT, ADOPT_NOTHING: the release. */
	byte offset  /* APPEND: the event's. RELEASE: the partition's next. */
}

typedef LaneState {
	bool holds;
	byte next_offset;
	byte placed;        /* how many catalog slots it has taken */
	byte outgoing;      /* its unfinished release, or 0 */
	byte adopted[LANES] /* the last release that it took from each lane */
}

LaneState committed[LANES];

#define has_adopted(state, release) (state.adopted[releases[release].from] >= release)

#ifdef WITHOUT_IGNORING_REPEATS
#define is_repeat(state, release) state.holds
#else
#define is_repeat(state, release) has_adopted(state, release)
#endif

inline let_go(state) {
	state.holds = false;
	state.next_offset = 0
}

inline fold(state, record) {
	if
	:: record.kind == PLACE && record.number == CREATED -> state.placed = CREATED; state.holds = state.holds || lane == FIRST_LANE
	:: record.kind == PLACE && record.number == DELETED -> state.placed = DELETED; let_go(state)
	:: record.kind == APPEND -> state.next_offset++
	:: record.kind == RELEASE -> state.outgoing = released; let_go(state)
	:: record.kind == FINISH -> state.outgoing = 0
	:: record.kind == ADOPT && !is_repeat(state, record.number) ->
		state.adopted[releases[record.number].from] = record.number;
		state.holds = true;
		state.next_offset = releases[record.number].offset
	:: record.kind == ADOPT_NOTHING && !is_repeat(state, record.number) ->
		state.adopted[releases[record.number].from] = record.number
	:: else
	fi
}

/* ---- The promises ---- */

byte events; /* acknowledged, in any lane */

#define holders    (committed[0].holds + committed[1].holds + committed[2].holds)
#define in_transit (released > 0 && !has_adopted(committed[releases[released].to], released))

/* Whoever owns the lanes can tell from their states what remains to be done. */
#define on_its_way (committed[FIRST_LANE].placed == 0 || in_transit && committed[releases[released].from].outgoing == released)

inline check_promises() {
	assert(holders <= 1);
	assert(!name_free || holders == 0);                            /* nothing is resurrected */
	assert(catalog_slots == DELETED || holders == 1 || on_its_way) /* nor stranded */
}

inline acknowledge(record) {
	assert(record.offset == events); /* offsets are dense, and each holds one event */
	events++
}

/* ---- A lane ---- */

/*
 * While one lane's window is full, the others wait. That only shortens the search: no other lane can
 * see a cut, or take back what allowed it, so a cut may as well come just before its lane's next commit.
 */
byte full_lane = NONE;

inline clear(record) {
	record.kind = 0;
	record.number = 0;
	record.offset = 0
}

inline cut(k, n, o) {
	flight[in_flight].offset = o; /* first, for it may count the records in flight */
	flight[in_flight].kind = k;
	flight[in_flight].number = n;
	in_flight++;
	full_lane = (in_flight == WINDOW -> lane : NONE)
}

inline commit() {
	if
	:: flight[0].kind == APPEND -> acknowledge(flight[0])
	:: flight[0].kind == RELEASE ->
#ifndef WITHOUT_COMMITTED_RELEASES
		announce(lane, flight[0]);
#endif
		frozen_at = NONE
	:: else
	fi;
	fold(committed[lane], flight[0]);
	check_promises();
#ifdef WITNESS_RETURN
	assert(!(lane == FIRST_LANE && flight[0].kind == APPEND && released > 0 && events == EVENTS));
#endif
	flight[0].kind = flight[1].kind;
	flight[0].number = flight[1].number;
	flight[0].offset = flight[1].offset;
	clear(flight[1]);
	in_flight--;
	full_lane = NONE
}

/* The chain is sealed. What was in flight, and whatever the zombie cuts later, is garbage. */
inline take_over() {
	clear(flight[0]);
	clear(flight[1]);
	in_flight = 0;
	full_lane = NONE;
	frozen_at = NONE;
	placing = committed[lane].placed
}

#define has_turn        (full_lane == NONE || full_lane == lane)
#define has_room        (full_lane == NONE)
#define flying(k)       ((flight[0].kind == k) + (flight[1].kind == k))
#define drafted_offset  (committed[lane].next_offset + flying(APPEND))

/* A partition is frozen from before its release is drawn up until that is committed. */
#ifdef WITHOUT_FREEZING
#define takes_appends (committed[lane].holds && placing != DELETED)
#else
#define takes_appends (committed[lane].holds && placing != DELETED && frozen_at == NONE)
#endif

#define may_freeze  (committed[lane].holds && committed[lane].outgoing == 0 && frozen_at == NONE && !flying(APPEND) && released < MOVES)

/* The topic may have been dropped since the freeze. The release still carries the partition. */
#define may_release (has_room && frozen_at != NONE && !flying(RELEASE) && released < MOVES)

inline release(destination) {
	cut(RELEASE, destination, frozen_at);
#ifdef WITHOUT_COMMITTED_RELEASES
	announce(lane, flight[in_flight - 1])
#endif
}

/* An owner's copy of the catalog may be of any age, but it adopts only if that is not behind its lane's. */
#ifdef WITHOUT_CATALOG_CHECK
#define may_believe_topic_exists true
#else
#define may_believe_topic_exists (placing != DELETED)
#endif

/* An owner may hear of any release, however old, and however often. */
inline adopt() {
	select(heard : 1 .. MOVES);
	if
	:: heard <= released && releases[heard].to == lane ->
		if
		:: may_believe_topic_exists -> cut(ADOPT, heard, 0)
		:: catalog_slots == DELETED -> cut(ADOPT_NOTHING, heard, 0)
		fi
	:: heard <= released && releases[heard].also == lane -> cut(ADOPT_NOTHING, heard, 0)
	:: else
	fi;
	heard = 0
}

#define unfinished (committed[lane].outgoing)

#define has_its_part(l) has_adopted(committed[l], unfinished)
#define is_shared       (releases[unfinished].also != NONE)

#if defined(WITHOUT_WAITING_FOR_ADOPTION)
#define may_finish (unfinished != 0)
#elif defined(WITHOUT_WAITING_FOR_EVERY_DESTINATION)
#define may_finish (unfinished != 0 && (has_its_part(releases[unfinished].to) || is_shared && has_its_part(releases[unfinished].also)))
#else
#define may_finish (unfinished != 0 && has_its_part(releases[unfinished].to) && (!is_shared || has_its_part(releases[unfinished].also)))
#endif

proctype Lane(byte lane) {
	Record flight[WINDOW];
	byte in_flight;
	byte placing;          /* catalog slots taken, with those in flight: each is taken once */
	byte frozen_at = NONE; /* the next offset, for the release that is being drawn up */
	byte heard;

	do
	:: d_step { has_room && placing < catalog_slots -> placing = catalog_slots; cut(PLACE, placing, 0) }
	:: d_step { has_room && placing == 0 -> placing = CREATED; cut(PLACE, placing, 0) }
	:: d_step { has_room && takes_appends && drafted_offset < EVENTS -> cut(APPEND, 0, drafted_offset) }
	:: d_step { has_turn && may_freeze -> frozen_at = committed[lane].next_offset }
	:: d_step { may_release -> release((lane + 1) % LANES) }
	:: d_step { may_release -> release((lane + 2) % LANES) }
	:: d_step { may_release && released == 0 -> release((lane + 1) % LANES + LANES) }
	:: atomic { has_room -> adopt() }
	:: d_step { has_room && may_finish && !flying(FINISH) -> cut(FINISH, 0, 0) }
	:: d_step { has_turn && in_flight > 0 -> commit() }
	:: d_step { has_turn && (in_flight > 0 || frozen_at != NONE) -> take_over() }
	od
}

/* ---- Deleting the topic ---- */

/*
 * The name is free once every lane has committed the drop. Waiting only for those that hold the
 * partition is not enough: the destination of a half-done move does not hold it yet.
 */
#ifdef WITHOUT_WAITING_FOR_EVERY_LANE
#define is_clear(l) (committed[l].placed > 0 && !committed[l].holds)
#else
#define is_clear(l) (committed[l].placed == DELETED)
#endif

active proctype Deletion() {
	catalog_slots = DELETED;
	atomic {
		is_clear(0) && is_clear(1) && is_clear(2) ->
#ifdef WITNESS_DELETED_MID_MOVE
		assert(!in_transit);
#endif
		name_free = true;
		check_promises()
	}
}

init {
	atomic {
		run Lane(0);
		run Lane(1);
		run Lane(2)
	}
}
