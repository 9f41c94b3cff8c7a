//go:build clients

package clients

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runPython runs a program with the brokers and the topic as its first arguments, and returns what it prints.
func (r *rig) runPython(client Client, program string, args ...string) string {
	r.Helper()
	folder, err := client.Folder()
	r.must(err)
	var log strings.Builder
	command := exec.CommandContext(r.ctx, filepath.Join(folder, "bin", "python"), append([]string{"-c", program, strings.Join(r.seeds(), ","), r.name}, args...)...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		r.Fatalf("%v: %s%s", err, output, &log)
	}
	return strings.TrimSpace(string(output))
}

const commitAfterARefusal = `
import asyncio, os, sys
from aiokafka import AIOKafkaProducer, errors
async def main():
    producer = AIOKafkaProducer(bootstrap_servers=sys.argv[1], transactional_id=sys.argv[2], max_request_size=4 << 20)
    await producer.start()
    try:
        async with producer.transaction():
            await producer.send_and_wait(sys.argv[2], b'small', b'debit', 0)
            await producer.send(sys.argv[2], bytes(3 << 20), b'credit', 1)
        print('committed', flush=True)
    except errors.KafkaError as error:
        print(type(error.__context__ or error).__name__, flush=True)
    os._exit(0)
asyncio.run(main())`

func TestAiokafkaCannotCommitTheRestOfATransaction(t *testing.T) {
	forEachClient(t, func(c Client) bool { return c.is("aiokafka") }, func(t *testing.T, client Client) {
		r := newRig(t, 2)
		if outcome := r.runPython(client, commitAfterARefusal); outcome != "InvalidTxnState" {
			t.Errorf("its commit ends with: %s", outcome)
		}
	})
}
