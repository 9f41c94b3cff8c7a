# retried-commit-lands-last

**Open.** We looked for a cure, and built none. The refusal comes from a node that is stopping or gone, and the repeat reaches another, with a new correlation id, on the connection of the newest commit. Nothing tells it from a seek back.
A memory of refused commits would cover only a slow store. Left to try: hold commits through a hand-over, which would cover an orderly stop. The fault runs' checker goes by the wire, where the repeat is a later commit, so it cannot see this.

**Found by** an independent test with real processes.

**How it showed.** An orderly restart of a node makes a librdkafka member's earlier commit replace its later, acknowledged one. No request is held in the network.

Stock librdkafka members commit asynchronously as they go, and last of all commit synchronously: half of them further on, and half back to
offset 1, as after a seek. One node is restarted with SIGTERM meanwhile (HOW=kill for SIGKILL). Once all is quiet, the group's commit is read.

**Promise.** 22, "An acknowledged commit is never lost, nor replaced by an earlier one", and 10 for the member that went back.

**Cause:** commits in flight at a change of coordinator get a retriable error, and later ones are taken. librdkafka repeats the refused ones
after a back-off, behind those. They come on the connection of the last commit, so refuseIfLate (coordinator/group/late_commits.go) takes them for new.

**Without the trigger.** CONTROL=1 leaves the restart out, and passes.

**Test.** `make cases RUN=retried-commit-lands-last` runs `test/cases/retried_commit_lands_last.py`, and expects it to fail.
