package chaos

import (
	"fmt"
	"testing"
	"time"

	"driftlog/test/chaos/history"
)

func TestOnlyOneAssertionOfAProducerIsRecorded(t *testing.T) {
	const emptied = "*** rdkafka_msgset_writer.c:829:rd_kafka_msgset_writer_write_msgq: assert: rkm ***"
	for _, c := range []struct {
		group, line string
		recorded    bool
	}{
		{"", emptied, true},
		{"steady", emptied, false},
		{"", "*** rdkafka_msgset_writer.c:829:rd_kafka_msgset_writer_write_msgq: assert: lastmsg ***", false},
		{"", "*** rdkafka_msg.h:400:rd_kafka_msgq_deq: assert: rkmq->rkmq_msg_cnt > 0 ***", false},
		{"", "127.0.0.1:9092/bootstrap: Timed out ApiVersionRequest in flight", false},
	} {
		recorded := false
		fmt.Fprintln(&logWatch{group: c.group, record: func(history.Entry) time.Duration { recorded = true; return 0 }}, c.line)
		if recorded != c.recorded {
			t.Errorf("%+v: recorded is %v", c, recorded)
		}
	}
}
