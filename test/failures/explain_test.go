package main

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestAFailureIsExplainedByItsOwnAssertion(t *testing.T) {
	remarks, err := findRemarks(fstest.MapFS{
		"apps/a_test.go":  {Data: []byte("t.Logf(\"a remark\")\nt.Errorf(\"an assertion\")\nt.Log(\"a remark\")")},
		"other/a_test.go": {Data: []byte("\n\nt.Fatal(\"an assertion\")")},
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct{ output, want string }{
		"parallel tests that chatter": {`
=== RUN   TestLoop/franz-go
    a_test.go:1: freezes a node
    a_test.go:2: event 7 is there twice
=== NAME  TestQuix
    b_test.go:9: has caught up
=== NAME  TestLoop/franz-go
    a_test.go:1: the log of node 1:
        time=12:00 level=INFO
--- FAIL: TestLoop (1.00s)
    --- PASS: TestLoop/java (1.00s)
    --- FAIL: TestLoop/franz-go (1.00s)
--- PASS: TestQuix (2.00s)`, "--- FAIL: TestLoop/franz-go\n    a_test.go:2: event 7 is there twice"},
		"a helper that remarks, and then ends the test": {`
=== RUN   TestConnect
    b_test.go:7: has started
    b_test.go:8: node-1 is killed
    b_test.go:8: node-2 is killed
    b_test.go:8: node-3 is killed
=== NAME  TestQuix
    b_test.go:9: has caught up
=== NAME  TestConnect
    b_test.go:8: gave up waiting
        a transaction is open
--- FAIL: TestConnect (1.00s)`, `--- FAIL: TestConnect
    b_test.go:7: has started
    b_test.go:8: node-3 is killed
    b_test.go:8: gave up waiting
        a transaction is open`},
		"an assertion among a helper's remarks": {`
--- FAIL: TestConnect (1.00s)
    b_test.go:7: has started
    b_test.go:8: node-1 is killed
    a_test.go:2: event 7 is there twice
        at offset 9
    b_test.go:8: node-2 is killed
    b_test.go:8: node-3 is killed
    b_test.go:9: has ended`, `--- FAIL: TestConnect
    b_test.go:7: has started
    a_test.go:2: event 7 is there twice
        at offset 9
    b_test.go:8: node-3 is killed
    b_test.go:9: has ended`},
		"a line at which another file only logs": {"--- FAIL: TestOne (0.00s)\n    a_test.go:3: wrong\nFAIL", "--- FAIL: TestOne\n    a_test.go:3: wrong"},
		"a crash":                                {"panic: test timed out\n\ngoroutine 1:\nFAIL", "panic: test timed out"},
		"no test":                                {"ok  driftlog/a\na promise is broken\nmake: *** Error 1\n", "a promise is broken"},
	} {
		if got := strings.Join(explain(c.output, remarks), "\n"); got != c.want {
			t.Errorf("%s: got\n%s", name, got)
		}
	}
}
