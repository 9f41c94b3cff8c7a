//go:build clients

package clients

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"
)

const overtakenPoll = "Cannot set a new position without a valid current position"

func TestJavaSkipsNothingThoughItHearsOfANewLeaderInTheMiddleOfAPoll(t *testing.T) {
	inEachWay(t, pollThroughARestart)
}

func pollThroughARestart(t *testing.T, way shape) {
	r := newRig(t, 2, way, func(r *rig) { r.firstNodes = 1 })
	folder, err := Java.Folder()
	r.must(err)
	words := append(jvm(folder, "drivers/java/Overtaken.java"), r.seeds()[0], r.name)
	command := exec.CommandContext(r.ctx, words[0], words[1:]...)
	var log strings.Builder
	command.Stderr = &log
	output, err := command.StdoutPipe()
	r.must(err)
	input, err := command.StdinPipe()
	r.must(err)
	r.must(command.Start())
	var last string
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if last = lines.Text(); last == "restart" {
			r.must(r.cluster.Nodes()[0].Restart(r.ctx))
			r.waitFor("the node to take its lane again", func() bool {
				topics, err := r.admin.ListTopics(r.ctx, r.name)
				return err == nil && topics[r.name].Partitions[0].LeaderEpoch > 0
			})
			r.must(input.Close())
		}
	}
	switch err := command.Wait(); {
	case err != nil:
		t.Fatalf("%v: %s", err, &log)
	case strings.HasSuffix(last, " ["+overtakenPoll+"]"):
		r.shows("java-poll-overtaken", "of 16 events it read %s", last)
	case last != "16 []":
		t.Errorf("of 16 events it read %s", last)
	}
}
