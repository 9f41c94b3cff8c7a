//go:build apps

package apps

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
)

// diagnose says in a few lines who is stuck: the application, a transaction, or the test's own reader. CI keeps no process's log.
func (r *rig) diagnose() string {
	ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
	defer cancel()
	admin := kadm.NewClient(r.connect())
	defer admin.Close()
	var outputs []string
	for _, reader := range r.readers {
		outputs = append(outputs, reader.progress(ctx, admin))
	}
	lines := []string{strings.Join(outputs, "; "), describeWork(ctx, admin)}
	for _, i := range r.instances {
		lines = append(lines, i.lastComplaints(4/len(r.instances))...)
		lines = append(lines, i.Name+" is in: "+i.whereabouts())
	}
	return strings.Join(lines, "\n")
}

// progress tells a payment that is late from one that later ones have passed.
func (r *reader) progress(ctx context.Context, admin *kadm.Client) string {
	stable, stableErr := admin.ListCommittedOffsets(ctx, r.topic)
	ends, err := admin.ListEndOffsets(ctx, r.topic)
	r.mu.Lock()
	defer r.mu.Unlock()
	text := r.topic + " read/stable/end:"
	for p := range int32(partitions) {
		text += fmt.Sprintf(" %d/%d/%d", r.next[p], stable[r.topic][p].Offset, ends[r.topic][p].Offset)
	}
	if book, is := r.book.(*copies); is {
		newest := -1
		for id := range book.seen {
			newest = max(newest, id)
		}
		text += fmt.Sprintf(", lacking %d payments below its newest, %d", newest+1-len(book.seen), newest)
	}
	if err = cmp.Or(err, stableErr, ends.Error(), stable.Error()); err != nil {
		text += fmt.Sprintf(" (%v)", err)
	}
	return text
}

func describeWork(ctx context.Context, admin *kadm.Client) string {
	groups, groupErr := admin.DescribeGroups(ctx, group)
	text := fmt.Sprintf("the group is %s, with %d members; open transactions:", groups[group].State, len(groups[group].Members))
	transactions, err := admin.DescribeTransactions(ctx)
	for _, t := range transactions.Sorted() {
		if t.State == "Ongoing" || strings.HasPrefix(t.State, "Prepare") {
			text += fmt.Sprintf(" %s (%s for %.0f s)", t.TxnID, t.State, time.Since(time.UnixMilli(t.StartTimestamp)).Seconds())
		}
	}
	if err = cmp.Or(groupErr, err); err != nil {
		text += fmt.Sprintf(" (%v)", err)
	}
	return text
}

var (
	complaint = regexp.MustCompile(`(?m)^.*(WARN|ERROR|Error|Exception:|FAIL|rebalance delay: [1-9]|new session|must abort).*`)
	// particulars are what a log says in brackets, such as its thread, and the names of Java's packages.
	particulars = regexp.MustCompile(`\[[a-zA-Z][^]]{8,}\] |\b(org|java)(\.[a-z]+)+\.|Assignment\{.*?\]\} | (of|with|using) (protocol version|assignment:)`)
	numbers     = regexp.MustCompile(`\d+`)
)

// lastComplaints gives the latest of each kind, or the log's last line if there is none.
func (i *instance) lastComplaints(most int) (lines []string) {
	said, err := os.ReadFile(i.LogPath)
	if err != nil {
		return []string{err.Error()}
	}
	found, text := complaint.FindAllString(string(said), -1), strings.TrimSpace(string(said))
	if found == nil {
		found = []string{text[strings.LastIndexByte(text, '\n')+1:]}
	}
	kinds := map[string]bool{}
	for _, line := range slices.Backward(found) {
		line = particulars.ReplaceAllString(line, "")
		if kind := numbers.ReplaceAllString(line, ""); !kinds[kind] && len(lines) < most {
			kinds[kind], lines = true, slices.Insert(lines, 0, i.Name+": "+line)
		}
	}
	return lines
}

var (
	// workerStack is the stack of a thread that does an application's work, as a JVM, Python or Go prints it.
	workerStack = regexp.MustCompile(`(?m)^(?:"(?:main|[^"]*(?:StreamThread-|-C-|task-thread-source|Sink: |Source: )[^"]*)" |goroutine 1 |(?:Current t|T)hread 0x).*\n(?:.+\n)*`)
	stackFrame  = regexp.MustCompile(`(?m)^(?:\tat (?:org\.[\w.]+\.)?([A-Z][\w$]*\.[\w$<>]+)\(|  File ".*/(.+)", (line \d+ in .+)|(?:github\.com/\S+/)?((?:kgo|main)\.\S+)\(.*\)$)`)
)

// whereabouts has the innermost frames of the instance's working threads. Its log gets the stacks whole, and a Go program ends.
func (i *instance) whereabouts() string {
	const mostThreads, mostFrames = 2, 4
	before, err := os.Stat(i.LogPath)
	if err != nil || !i.Running() || syscall.Kill(i.Pid(), syscall.SIGQUIT) != nil {
		return "it does not run"
	}
	time.Sleep(2 * time.Second)
	said, err := os.ReadFile(i.LogPath)
	if err != nil {
		return err.Error()
	}
	var threads []string
	for _, stack := range workerStack.FindAllString(string(said[before.Size():]), -1) {
		var frames []string
		for _, found := range stackFrame.FindAllStringSubmatch(stack, mostFrames) {
			frames = append(frames, strings.TrimSpace(strings.Join(found[1:], " ")))
		}
		if frames != nil {
			threads = append(threads, strings.Join(frames, " < "))
		}
	}
	return strings.Join(threads[max(len(threads)-mostThreads, 0):], "; ")
}
