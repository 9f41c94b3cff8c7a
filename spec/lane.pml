/*
 * The lane protocol: append, take over, hand over, follow, collect, and fresh answers.
 *
 * One step is one request taking effect in the store, or one decision of a node. Any process may
 * wait for any time between two steps, so pauses and crashes need no code of their own.
 *
 * A macro named WITHOUT_... removes one rule, and one named WITNESS_... fails on reaching something
 * that must be possible. spec/checks lists them with their verdicts.
 */

#define EPOCHS 3
#define SLOTS  3 /* in an epoch */
#define WINDOW 2 /* segments in flight */
#define NONE   255

/* The last epoch is only opened and checkpointed. Nobody can take it over, so its slots show nothing new. */
#define LAST_EPOCH (EPOCHS - 1)

/* A position numbers the slots of all epochs in order. */
#define POSITIONS     (EPOCHS * SLOTS)
#define at(epoch, s)  ((epoch) * SLOTS + (s))
#define epoch_of(p)   ((p) / SLOTS)
#define slot_of(p)    ((p) % SLOTS)

/*
 * A history is the set of positions whose segments a state has folded, one bit each. That says all
 * there is to say, because a slot is only ever offered one segment.
 */
#define only(p)  (1 << (p))
#define below(p) (only(p) - 1)
#define min(a, b) ((a) < (b) -> (a) : (b))

/* ---- The store ---- */

mtype = { EMPTY, SEGMENT, SEAL };
mtype slot[POSITIONS] = EMPTY;

byte closed_at[EPOCHS] = NONE; /* the slot that the next epoch's open record names */
byte checkpoint;               /* the newest one: it has folded everything before this position */
short checkpoint_history;

byte cut[EPOCHS]; /* how many segments each epoch's owner has sent to the store */
byte opened = 1;  /* how many epochs have had an open record */

/* An owner's word to its successor: "my epoch ends at this slot". It may arrive at any later time. */
byte handed_over_at[EPOCHS] = NONE;

/* ---- What clients have been told ---- */

short shown;    /* the longest history acknowledged or read so far */
byte shown_end; /* and the position up to which it speaks */

/* Whatever anyone acknowledges or reads agrees with all that was ever acknowledged or read. */
inline reveal(history, end) {
	assert(((history) & below(min(end, shown_end))) == (shown & below(min(end, shown_end))));
	if
	:: end > shown_end -> shown = history; shown_end = end
	:: else
	fi
}

/* ---- The owner of an epoch ---- */

#define owner_history(slots) (inherited | (below(slots) << at(epoch, 0)))
#define has_next_slot        (epoch < LAST_EPOCH && cut[epoch] < SLOTS)
#define nothing_in_flight    (committed == cut[epoch])

/*
 * Rule 2. An owner learns that it won by seeing its segment in the slot. A plain success is the put
 * landing and this step coming right after it. After a 412, a 409, a timeout or a 404, the step comes
 * later, or never.
 */
#ifdef WITHOUT_RULE_2
#define reads_as_ours(p) (slot[p] != EMPTY) /* takes every 412 for its own retry */
#else
#define reads_as_ours(p) (slot[p] == SEGMENT)
#endif

inline learn_outcome() {
	select(s : 0 .. SLOTS - 1);
	if
	:: s >= committed && s < cut[epoch] && reads_as_ours(at(epoch, s)) -> won = won | only(s)
	:: else
	fi;
	s = 0
}

/* Rule 1. Segments are acknowledged in slot order. */
#ifdef WITHOUT_RULE_1
#define may_commit (won >= only(committed))
#else
#define may_commit (won & only(committed))
#endif

inline commit() {
	committed++;
	reveal(owner_history(committed), at(epoch, committed))
}

/* Part of rule 4. A checkpoint holds committed state only, and may be long on its way. */
#ifdef WITHOUT_COMMITTED_CHECKPOINTS
#define checkpointable cut[epoch]
#else
#define checkpointable committed
#endif

inline write_checkpoint() {
	select(s : 0 .. SLOTS - 1);
	if
	:: s <= checkpointable && at(epoch, s) > checkpoint ->
		checkpoint = at(epoch, s);
		checkpoint_history = owner_history(s)
	:: else
	fi;
	s = 0
}

/* A "latest" answer must hold all that was shown, by anyone, before the question came. */
inline ask() {
	must_hold = shown;
#ifdef WITHOUT_CUT_AFTER_QUESTION
	proving_slot = committed
#else
	proving_slot = cut[epoch]
#endif
}

inline answer() {
	assert((must_hold & ~owner_history(committed)) == 0);
#ifdef WITNESS_FRESH_ANSWER
	assert(probed_slot == NONE || must_hold == 0);
#endif
	must_hold = 0;
	proving_slot = NONE;
	probed_slot = NONE
}

#ifdef WITHOUT_IDLE_PROBE
#define may_probe true
#else
#define may_probe nothing_in_flight
#endif

/*
 * An owner never gives up in this model: one that has seen a seal goes on as a zombie would. What a
 * real owner does, stopping there, is one of the runs.
 */
proctype Owner(byte epoch; short inherited) {
	byte committed; /* how many slots */
	byte won;       /* the slots known to hold our segments, one bit each */
	bool sealed;    /* we are handing over, and have seen a seal in our next slot */

	short must_hold;          /* by the answer to the open question */
	byte proving_slot = NONE; /* the first slot cut after the question; NONE if there is no question */
	byte probed_slot = NONE;  /* what a get, begun after the question, will read */
	byte s;

	do
	:: d_step { !sealed && has_next_slot && cut[epoch] - committed < WINDOW -> cut[epoch]++ }
	:: atomic { !nothing_in_flight -> learn_outcome() }
	:: d_step { may_commit -> commit() }
	:: atomic { at(epoch, checkpointable) > checkpoint -> write_checkpoint() }
#ifdef HANDOVER
	:: d_step { !sealed && has_next_slot && slot[at(epoch, cut[epoch])] == SEAL -> sealed = true }
	:: d_step { sealed && nothing_in_flight -> handed_over_at[epoch] = committed }
#endif
#ifdef QUESTIONS
	:: d_step { epoch == 0 && proving_slot == NONE && has_next_slot -> ask() }
	:: d_step { proving_slot != NONE && committed > proving_slot -> answer() }
	:: d_step { proving_slot != NONE && may_probe && has_next_slot -> probed_slot = cut[epoch] }
	:: d_step { probed_slot != NONE && slot[at(epoch, probed_slot)] == EMPTY -> answer() }
#endif
	od
}

/* ---- Followers, who may take over ---- */

inline load_checkpoint() {
	next = checkpoint;
	history = checkpoint_history;
	ends_at = NONE;
	phase = READING
}

inline fold_segment() {
	history = history | only(next);
	next++;
	reveal(history, next)
}

inline enter_next_epoch() {
	next = at(epoch_of(next) + 1, 0);
	ends_at = NONE;
	phase = READING;
	reveal(history, next)
}

/* Rule 3. A seal behind the newest checkpoint landed in a collected slot, and means nothing. */
#ifdef WITHOUT_RULE_3
#define seal_is_stray false
#else
#define seal_is_stray (checkpoint > next)
#endif

mtype = { READING, SAW_SEAL, OPENING, CHECKED_EARLY };

#define reached_end (ends_at == slot_of(next))
#define may_read    (phase == READING && !reached_end && slot_of(next) < SLOTS - 1)

/* A follower shows what it folds, as a standby that serves reads does. */
proctype Contender() {
	mtype phase = READING;
	byte next;           /* the position to read */
	short history;
	byte ends_at = NONE; /* this epoch's closing slot, as told by an open record or a hand-over */

	do
	:: d_step { checkpoint > next -> load_checkpoint() }
	:: d_step { may_read && slot[next] == SEGMENT -> fold_segment() }

	/* Follow: read up to the slot that the next open record names, then go on in the next epoch. */
	:: d_step { phase == READING && closed_at[epoch_of(next)] != NONE -> ends_at = closed_at[epoch_of(next)] }
	:: d_step { reached_end && closed_at[epoch_of(next)] != NONE -> enter_next_epoch() }

	/* Take over: an unbroken run of segments ends in a seal, ours or anyone's. */
	:: d_step { phase == READING && ends_at == NONE && slot[next] == SEAL -> phase = SAW_SEAL }
	:: d_step { phase == SAW_SEAL && !seal_is_stray -> phase = OPENING }
#ifdef WITHOUT_SEAL_BEFORE_CHECK /* the two leave side by side, which would save a trip */
	:: d_step { phase == READING && ends_at == NONE && !seal_is_stray -> phase = CHECKED_EARLY }
	:: d_step { phase == CHECKED_EARLY && slot[next] == SEAL -> phase = OPENING }
#endif

	/* Be handed the lane: no need to see the seal, or to recheck the checkpoint. */
	:: d_step { phase == READING && handed_over_at[epoch_of(next)] != NONE -> ends_at = handed_over_at[epoch_of(next)] }
	:: d_step { phase == READING && reached_end -> phase = OPENING }

	/* Put the open record. A put that lands late is a pause before this step. */
	:: d_step { phase == OPENING && closed_at[epoch_of(next)] != NONE -> phase = READING }
	:: atomic {
		phase == OPENING && epoch_of(next) < LAST_EPOCH && closed_at[epoch_of(next)] == NONE ->
#ifdef WITNESS_HANDOVER
		assert(ends_at == NONE || history == 0);
#endif
		closed_at[epoch_of(next)] = slot_of(next);
		enter_next_epoch();
		assert(opened == epoch_of(next)); /* an epoch has one owner */
		opened++;
		run Owner(epoch_of(next), history);
		next = 0;
		history = 0;
		break
	}
	od
}

/* ---- Puts that land, and collection ---- */

#define is_closing(p) (closed_at[epoch_of(p)] == slot_of(p))

/* Rule 4. Only what is behind a checkpoint is deleted, and never a closing seal. */
#if defined(WITHOUT_RULE_4)
#define collectable(p) (p < checkpoint)
#elif defined(WITHOUT_CHECKPOINT_FIRST)
#define collectable(p) (!is_closing(p) && slot[p] == SEGMENT)
#else
#define collectable(p) (p < checkpoint && !is_closing(p))
#endif

/*
 * A segment that was once sent may land in its slot whenever that is empty, any number of times:
 * retries, twins and late puts. A seal may land in any empty slot at any time, which covers every
 * way of sealing ahead, by any number of nodes. The collector takes segments, stray seals and the
 * garbage past a closing seal alike.
 */
proctype Store() {
	byte p;
	do
	:: atomic {
		select(p : 0 .. at(LAST_EPOCH, 0) - 1);
		if
		:: slot[p] == EMPTY && slot_of(p) < cut[epoch_of(p)] -> slot[p] = SEGMENT
		:: slot[p] == EMPTY && epoch_of(p) < min(opened, LAST_EPOCH) -> slot[p] = SEAL
		:: slot[p] != EMPTY && collectable(p) ->
#ifdef WITNESS_GARBAGE_COLLECTED
			assert(slot[p] == SEAL || closed_at[epoch_of(p)] > slot_of(p) || opened < EPOCHS);
#endif
			slot[p] = EMPTY
#ifdef WITHOUT_OPEN_RECORDS_KEPT
		:: epoch_of(p) < epoch_of(checkpoint) && slot[p] != SEAL -> closed_at[epoch_of(p)] = NONE
#endif
		:: else
		fi;
		p = 0
	}
	od
}

init {
	atomic {
		run Store();
		run Owner(0, 0);
#ifndef ONE_CONTENDER
		run Contender();
#endif
		run Contender()
	}
}
