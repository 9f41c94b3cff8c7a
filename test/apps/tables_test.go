//go:build apps

package apps

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestDuckDBAndPyArrowReadAnExport(t *testing.T) {
	r, dir := newRig(t, "tables")
	r.createTopics("payments")
	midnight := time.Date(2026, 2, 1, 0, 0, 0, 0, time.UTC)
	producer := r.connect(kgo.DefaultProduceTopic("payments"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	defer producer.Close()
	r.must(producer.ProduceSync(r.ctx,
		&kgo.Record{Timestamp: midnight, Key: []byte("k"), Value: []byte(`{"n":7,"ok":true,"rate":0.5,"to":"å"}`),
			Headers: []kgo.RecordHeader{{Key: "a", Value: []byte{1}}, {Key: "\xff"}}},
		&kgo.Record{Timestamp: midnight.Add(-time.Millisecond), Key: []byte{}, Value: []byte(`{"n":"x","to":{}}`)},
		&kgo.Record{Timestamp: midnight, Value: []byte{0xff}},
		&kgo.Record{Timestamp: midnight, Partition: 1},
	).FirstErr())
	const want = `{"day":"2026-02-01","error":null,"fields":{"n":7,"ok":true,"rate":0.5,"to":"\u00e5"},"headers":[{"key":"a","value":"01"},{"key":"\ufffd","value":null}],"key":"6b","millis":1769904000000,"offset":0,"partition":0,"value":"7b226e223a372c226f6b223a747275652c2272617465223a302e352c22746f223a22c3a5227d"}
{"day":"2026-01-31","error":"\"n\" is not of type int64","fields":{"n":null,"ok":null,"rate":null,"to":"{}"},"headers":[],"key":"","millis":1769903999999,"offset":1,"partition":0,"value":"7b226e223a2278222c22746f223a7b7d7d"}
{"day":"2026-02-01","error":"it is not JSON","fields":null,"headers":[],"key":null,"millis":1769904000000,"offset":2,"partition":0,"value":"ff"}
{"day":"2026-02-01","error":null,"fields":null,"headers":[],"key":null,"millis":1769904000000,"offset":0,"partition":1,"value":null}
`
	run := func(command ...string) string {
		cmd := exec.CommandContext(r.ctx, command[0], command[1:]...)
		cmd.Stderr = os.Stderr
		out, err := cmd.Output()
		r.must(err)
		return string(out)
	}
	run(driftlog, "export", "payments", "--to", r.workDir, "--brokers", strings.Join(r.brokers(), ","), "--columns", "n:int64,ok:boolean,rate:double,to:string")
	if got := run(append(python(dir), filepath.Join(r.workDir, "payments"))...); got != want+want {
		t.Errorf("DuckDB and then PyArrow have read\n%s\nwant, from each,\n%s", got, want)
	}
}
