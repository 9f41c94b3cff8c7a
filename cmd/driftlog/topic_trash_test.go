package main

import (
	"encoding/json"
	"fmt"
	"strings"
)

// deletes returns the topic's id in the trash.
func (s shell) deletes(topic string) int {
	s.t.Helper()
	var deleted struct{ ID int }
	if err := json.Unmarshal([]byte(s.run("topic delete --json "+topic)), &deleted); err != nil || deleted.ID == 0 {
		s.t.Fatalf("topic %s is not said to be in the trash: %v", topic, err)
	}
	return deleted.ID
}

func topicComesBack(s shell) {
	s.run("topic create oops -p 1 -c retention.ms=600000")
	s.pipe("a\nb\nc\n", "produce oops")
	s.run("group seek oops-reader --topics oops --to 2")
	s.fails("topic purge oops", `no deleted topic "oops"`)
	var hint strings.Builder
	if _, err := s.tryWith(&hint, "", "topic delete oops"); err != nil || !strings.Contains(hint.String(), `"driftlog topic undelete oops" brings it back until`) {
		s.t.Errorf("topic delete says %q, %v", hint.String(), err)
	}
	s.fails("topic describe oops", "there is no topic")
	s.comesToPrint("topic list --deleted", "oops")
	s.prints("topic undelete oops", "Topic oops is back.")
	s.comesToPrint("topic describe oops", "retention.ms 600000")
	s.prints("consume oops --group oops-reader -n 1", "c")

	first := s.deletes("oops")
	s.run("topic create oops")
	s.fails("topic undelete oops", "choose a name with --as")
	s.fails("topic undelete oops --as no/good", "illegal topic name")
	second := s.deletes("oops")
	s.fails("topic undelete oops", "choose one with --id")
	s.fails("topic purge oops", "choose one with --id")
	s.fails("topic purge oops --id 0", "with the id 0")
	s.fails(fmt.Sprint("topic purge other --id ", first), `no deleted topic "other"`)
	s.prints(fmt.Sprint("topic undelete oops --as oops-old --id ", first), "Topic oops-old is back.")
	s.prints("consume oops-old --offset start -n 3", "a b c")
	s.prints("topic purge oops --all", fmt.Sprintf("Purged topic oops (id %d).", second))
	s.fails("topic undelete oops", `no deleted topic "oops"`)
}

func protectionHolds(s shell) {
	s.run("topic create vault -c deletion.protection=true")
	s.pipe("a\n", "produce vault")
	s.fails("topic delete vault", "--set deletion.protection=false")
	s.fails("topic trim vault --offset end", "--set deletion.protection=false")
	s.fails("topic alter-config vault --set retention.ms=10000", "would keep fewer of its events")
	s.prints("consume vault --offset start -n 1", "a")
	s.run("topic alter-config vault --set deletion.protection=false")
	s.run("topic trim vault --offset end")
	s.deletes("vault")
}
