//go:build clients

package clients

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const readToTheEnd = `
const { Kafka, logLevel } = require('kafkajs')
const [brokers, topic] = process.argv.slice(1)
const consumer = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING }).consumer({ groupId: topic })
consumer.connect().then(() => consumer.subscribe({ topic, fromBeginning: true })).then(() => consumer.run({
  eachMessage: async ({ message }) => process.stdout.write(message.value + ' ', () => message.value == 'end' && process.exit(0)),
}))`

// It takes that key for an abort's marker.
func TestKafkaJSReadsNoAbortedEventThoughOneHasTheKeyZero(t *testing.T) {
	forEachClient(t, among("kafkajs"), func(t *testing.T, client Client) {
		r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
		producer := r.connect(kgo.TransactionalID(r.name))
		for _, value := range []string{"aborted", "first", "aborted", "aborted", "end"} {
			event := &kgo.Record{Topic: r.name, Key: make([]byte, 4), Value: []byte(value)}
			r.must(errors.Join(producer.BeginTransaction(), producer.ProduceSync(r.ctx, event).FirstErr(), producer.EndTransaction(r.ctx, value != "aborted")))
		}
		command := exec.CommandContext(r.ctx, "node", "-e", readToTheEnd, strings.Join(r.seeds(), ","), r.name)
		var err error
		command.Dir, err = client.Folder()
		r.must(err)
		if read, err := command.Output(); err != nil || string(read) != "first end " {
			t.Errorf("it reads %q: %v", read, err)
		}
	})
}

const commitAfterADenial = `
import asyncio, os, ssl, sys
from aiokafka import AIOKafkaProducer, TopicPartition, errors
brokers, name, ca, certificate, groups, written = sys.argv[1:]
async def main():
    context = ssl.create_default_context(cafile=ca)
    context.load_cert_chain(certificate)
    producer = AIOKafkaProducer(bootstrap_servers=brokers, transactional_id=name, security_protocol='SSL', ssl_context=context)
    await producer.start()
    try:
        async with producer.transaction():
            if written:
                await producer.send_and_wait(name, written.encode(), partition=0)
            for group in groups.split(','):
                await producer.send_offsets_to_transaction({TopicPartition(name, 0): 1}, group)
    except errors.GroupAuthorizationFailedError:
        print('denied', flush=True)
    try:
        async with producer.transaction():
            await producer.send_and_wait(name, b'next', partition=0)
        print('committed', flush=True)
    except errors.KafkaError:
        print('refused', flush=True)
    os._exit(0)
asyncio.run(main())`

// After a denial it aborts without asking any node, so its next commit would have the aborted event.
func TestAiokafkaCommitsNoEventOfATransactionThatWasDeniedAGroup(t *testing.T) {
	forEachClient(t, among("aiokafka"), func(t *testing.T, client Client) {
		s := newSecureRig(t)
		acls := kadm.NewACLs().Allow("User:CN=ledger").Topics(s.name).TransactionalIDs(s.name).Groups("allowed").
			ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpAll)
		_, err := s.admin.CreateACLs(s.ctx, acls)
		s.must(err)
		certificate := s.issue("ledger").File
		run := func(groups, written string) string {
			return strings.Join(strings.Fields(s.runPython(client, commitAfterADenial, s.ca.File, certificate, groups, written)), ", ")
		}
		if outcome := run("other", ""); outcome != "denied, committed" {
			t.Errorf("with no event to abort, it is %s", outcome)
		}
		if outcome := run("other", "aborted"); outcome != "denied, refused" {
			t.Errorf("it is %s", outcome)
		}
		if outcome := run("allowed,other", "aborted"); outcome != "denied, refused" {
			t.Errorf("with two groups it is %s", outcome)
		}
		_, err = s.admin.CreateACLs(s.ctx, kadm.NewACLs().Deny("User:CN=ledger").Groups("allowed").
			ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpDescribe))
		s.must(err)
		if outcome := run("allowed", "kept"); outcome != "committed" {
			t.Errorf("with a group that it may read and not describe, it is %s", outcome)
		}
	})
}
