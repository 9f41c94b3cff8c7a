/*
 * Moves: one partition travels between lanes while owners change and its topic is deleted.
 *
 * lane.pml shows that a lane is one sequence of records, of which a zombie's never become part. So
 * here a lane is its committed state, and the records that its owner has in flight.
 *
 * A macro named WITHOUT_... removes one rule, and one named WITNESS_... fails on reaching something
 * that must be possible. spec/checks lists them with their verdicts.
 */

#define LANES  3
#define MOVES  4 /* the catalog's first placement is move 1 */
#define EVENTS 2
#define WINDOW 2 /* records in flight in a lane */
#define NONE   255

#define FIRST_PLACEMENT 1
#define FIRST_LANE      0

/* ---- A lane's state, a fold over its records ---- */

mtype = { APPEND, RELEASE, ADOPT, DROP };

typedef Record {
	mtype kind;
	byte move;        /* RELEASE, ADOPT */
	byte offset;      /* APPEND: the event's. RELEASE, ADOPT: the partition's next. */
	byte destination  /* RELEASE */
}

typedef LaneState {
	bool holds;
	bool dropped;
	byte highest_move;
	byte next_offset;
	byte released_to = NONE /* by the last release, unless the partition has come back */
}

#ifdef WITHOUT_MOVE_NUMBERS
#define is_repeat(state, record) state.holds
#else
#define is_repeat(state, record) (record.move <= state.highest_move)
#endif

/* A drop is remembered forever, even by a lane that never held the partition. */
#ifdef WITHOUT_LASTING_DROPS
#define accepts(state, record) (!is_repeat(state, record))
#else
#define accepts(state, record) (!is_repeat(state, record) && !state.dropped)
#endif

inline fold(state, record) {
	if
	:: record.kind == APPEND -> state.next_offset++
	:: record.kind == RELEASE ->
		state.holds = false;
		state.next_offset = 0;
		state.highest_move = record.move;
		state.released_to = record.destination
	:: record.kind == ADOPT && accepts(state, record) ->
		state.holds = true;
		state.next_offset = record.offset;
		state.highest_move = record.move;
		state.released_to = NONE
	:: record.kind == DROP ->
		state.holds = false;
		state.next_offset = 0;
		state.dropped = true
	:: else
	fi
}

LaneState committed[LANES];

/* ---- What any node may have learnt, and act on at any later time ---- */

/* The catalog's first placement and every committed release, by move number. */
byte destination_of[MOVES + 1] = NONE;
byte offset_of[MOVES + 1];
byte last_move = FIRST_PLACEMENT;

bool deleted;   /* in the catalog */
bool name_free; /* the deletion is complete */

inline announce(record) {
	destination_of[record.move] = record.destination;
	offset_of[record.move] = record.offset;
	last_move = record.move
}

/* ---- The promises ---- */

byte events; /* acknowledged, in any lane */

#define holders (committed[0].holds + committed[1].holds + committed[2].holds)
#define adoptable (committed[destination_of[last_move]].highest_move < last_move)

inline check_promises() {
	assert(holders <= 1);
	assert(!name_free || holders == 0);           /* nothing is resurrected */
	assert(deleted || holders == 1 || adoptable)  /* nor stranded: a half-done move can be finished */
}

inline acknowledge(record) {
	assert(record.offset == events); /* offsets are dense, and each holds one event */
	events++
}

/* ---- A lane ---- */

inline set(target, k, m, o, d) {
	target.kind = k;
	target.move = m;
	target.offset = o;
	target.destination = d
}

inline cut(k, m, o, d) {
	set(flight[in_flight], k, m, o, d);
	fold(ahead, flight[in_flight]);
	in_flight++
}

inline commit() {
	fold(committed[lane], flight[0]);
	if
	:: flight[0].kind == APPEND -> acknowledge(flight[0])
	:: flight[0].kind == RELEASE -> announce(flight[0])
	:: else
	fi;
	check_promises();
#ifdef WITNESS_RETURN
	assert(!(lane == FIRST_LANE && flight[0].kind == APPEND && last_move == MOVES && events == EVENTS));
#endif
	flight[0].kind = flight[1].kind;
	flight[0].move = flight[1].move;
	flight[0].offset = flight[1].offset;
	flight[0].destination = flight[1].destination;
	set(flight[1], 0, 0, 0, 0);
	in_flight--
}

/* The chain is sealed. What was in flight, and whatever the zombie cuts later, is garbage. */
inline take_over() {
	set(flight[0], 0, 0, 0, 0);
	set(flight[1], 0, 0, 0, 0);
	in_flight = 0;
	ahead.holds = committed[lane].holds;
	ahead.dropped = committed[lane].dropped;
	ahead.highest_move = committed[lane].highest_move;
	ahead.next_offset = committed[lane].next_offset;
	ahead.released_to = committed[lane].released_to
}

inline release(to) {
	cut(RELEASE, ahead.highest_move + 1, ahead.next_offset, to);
#ifdef WITHOUT_COMMITTED_RELEASES
	announce(flight[in_flight - 1])
#endif
}

/* Anyone may ask for any move to be finished, however old, and however often. */
inline adopt() {
	select(asked : FIRST_PLACEMENT .. MOVES);
	if
	:: destination_of[asked] == lane -> cut(ADOPT, asked, offset_of[asked], 0)
	:: else
	fi;
	asked = 0
}

#define has_room (in_flight < WINDOW)

/* An owner stops taking appends when it cuts a release, not when that commits. */
#ifdef WITHOUT_REFUSAL_AT_RELEASE
#define takes_appends committed[lane].holds
#else
#define takes_appends ahead.holds
#endif

#define may_release (has_room && ahead.holds && ahead.highest_move < MOVES)

/* An owner's copy of the catalog may be of any age, so nothing but DROP waits for `deleted`. */
proctype Lane(byte lane) {
	LaneState ahead; /* the committed state, and then the records in flight */
	Record flight[WINDOW];
	byte in_flight;
	byte asked;

	do
	:: d_step { has_room && takes_appends && ahead.next_offset < EVENTS -> cut(APPEND, 0, ahead.next_offset, 0) }
	:: d_step { may_release -> release((lane + 1) % LANES) }
	:: d_step { may_release -> release((lane + 2) % LANES) }
	:: atomic { has_room -> adopt() }
	:: d_step { has_room && deleted && !ahead.dropped -> cut(DROP, 0, 0, 0) }
	:: d_step { in_flight > 0 -> commit() }
	:: d_step { in_flight > 0 -> take_over() }
	od
}

/* ---- Deleting the topic ---- */

/*
 * The name is free once the drop is committed in the first lane, and in every lane that a dropped
 * lane's last release names. Waiting only for the lanes that have held the partition is not enough:
 * the destination of a half-done move has not held it yet.
 */
active proctype Deletion() {
	byte lane = FIRST_LANE;
	byte visited;

	deleted = true;
#ifdef WITHOUT_FOLLOWING_RELEASES
	for (lane : 0 .. LANES - 1) {
		committed[lane].dropped || committed[lane].highest_move == 0
	}
#else
	do
	:: d_step {
		lane != NONE && !(visited & (1 << lane)) && committed[lane].dropped ->
		visited = visited | (1 << lane);
		lane = committed[lane].released_to
	}
	:: lane == NONE || (visited & (1 << lane)) -> break
	od;
#endif
	atomic {
#ifdef WITNESS_DELETED_MID_MOVE
		assert(!(last_move > FIRST_PLACEMENT && adoptable));
#endif
		name_free = true;
		check_promises()
	}
}

init {
	atomic {
		destination_of[FIRST_PLACEMENT] = FIRST_LANE;
		run Lane(0);
		run Lane(1);
		run Lane(2)
	}
}
