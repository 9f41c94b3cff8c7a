# settings-take-all-the-room

**Open.** No fix has been tried. The cause below is from reading.

**Found by** an independent test with real processes.

**How it showed.** One user, with rights only to its own prefix of topics, fills the whole catalog by giving 200 of them long lists of throttled replicas. Then no other user
can create a topic, and the super user can neither add a user, nor deny that one anything, nor give it a quota. (It can still delete things.)

**Promise.** docs/limits.md, "In a secured cluster, one user cannot take all the room" (test/promises.md 322). journal/quotas.md keeps the last tenth of
"partitions, and the catalog" for others.

**Cause:** internal/catalog/makers.go, MadeBy, calls admitMaker only for a change that adds partitions, so a ConfigureTopic is not held to the last tenth.
No setting's length is bounded, though these lists have no effect.

**Without the trigger.** CONTROL=1 gives the same settings as it creates the topics, where the guard holds, and passes.

**Test.** `make cases RUN=settings-take-all-the-room` runs `test/cases/settings_take_all_the_room.py`, and expects it to fail.
