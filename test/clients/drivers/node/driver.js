// Drives KafkaJS. The contract is in test/clients/README.md.
import { once } from 'node:events'
import { createInterface } from 'node:readline'
import kafkajs from 'kafkajs'

const { Kafka, CompressionTypes, Partitioners } = kafkajs

const [mode, brokers, topic, ...pairs] = process.argv.slice(2)
const settings = Object.fromEntries(pairs.map(pair => pair.split('=')))
const kafka = new Kafka({
  brokers: brokers.split(','),
  logCreator: () => ({ label, log }) => console.error(label, JSON.stringify(log)),
})

const report = (kind, fields) => console.log(JSON.stringify({ kind, unix_ms: Date.now(), ...fields }))

// KafkaJS answers with one base offset for each partition, so the partitioner notes where each event went.
function notingPartitioner(keysByPartition) {
  const choose = Partitioners.DefaultPartitioner()
  return () => request => {
    const partition = choose(settings['partitioner.ignore.keys'] ? { ...request, message: {} } : request)
    keysByPartition.set(partition, (keysByPartition.get(partition) ?? new Set()).add(request.message.key))
    return partition
  }
}

// When a leader changes, KafkaJS does not retry at a broker that has already answered for other
// partitions, and reports success all the same. So we send again whatever its answer leaves out.
async function send(producer, messages, keysByPartition) {
  keysByPartition.clear()
  const compression = settings['compression.type'] === 'gzip' ? CompressionTypes.GZIP : CompressionTypes.None
  try {
    for (const { partition, baseOffset } of await producer.send({ topic, messages, compression })) {
      const keys = [...keysByPartition.get(partition)]
      keys.forEach((key, i) => report('ack', { key, partition, offset: Number(baseOffset) + i }))
      keysByPartition.delete(partition)
    }
    const leftOut = new Set([...keysByPartition.values()].flatMap(keys => [...keys]))
    if (leftOut.size > 0) await send(producer, messages.filter(({ key }) => leftOut.has(key)), keysByPartition)
  } catch (error) {
    messages.forEach(({ key }) => report('error', { key, error: String(error) }))
  }
}

// KafkaJS has no queue of its own: each send carries what arrived during the one before.
async function produce() {
  const keysByPartition = new Map()
  const retry = Object.entries(settings).filter(([name]) => name.startsWith('retry.'))
    .map(([name, value]) => [name.slice('retry.'.length), Number(value)])
  const producer = kafka.producer({
    idempotent: settings['enable.idempotence'] !== 'false',
    transactionalId: settings['transactional.id'],
    createPartitioner: notingPartitioner(keysByPartition),
    ...(retry.length > 0 && { retry: Object.fromEntries(retry) }),
  })
  await producer.connect()
  let transaction = settings['transactional.id'] && await producer.transaction()
  const queue = []
  let sent = Promise.resolve()
  for await (const line of createInterface({ input: process.stdin })) {
    const [key, value] = line.split(' ')
    if (transaction && key === 'end') {
      await sent
      await (value === 'commit' ? transaction.commit() : transaction.abort())
      transaction = await producer.transaction()
    } else if (queue.push({ key, value }) === 1) {
      sent = sent.then(() => send(transaction || producer, queue.splice(0), keysByPartition))
    }
  }
  await sent
  await producer.disconnect()
}

function reportGroupChanges(consumer) {
  let held = []
  consumer.on(consumer.events.GROUP_JOIN, ({ payload }) => {
    report('revoked', { partitions: held })
    held = payload.memberAssignment[topic] ?? []
    report('assigned', { partitions: held })
  })
  consumer.on(consumer.events.COMMIT_OFFSETS, ({ payload }) => {
    for (const { partition, offset } of payload.topics.flatMap(each => each.partitions)) {
      report('commit', { partition: Number(partition), offset: Number(offset) })
    }
  })
  consumer.on(consumer.events.CRASH, ({ payload }) => {
    if (!payload.restart) report('error', { error: String(payload.error) })
  })
}

async function consume() {
  const consumer = kafka.consumer({ groupId: settings['group.id'] })
  reportGroupChanges(consumer)
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({
    eachBatch: async ({ batch: { partition, messages } }) => {
      for (const { key, value, offset } of messages) {
        report('event', { key: String(key), value: String(value), partition, offset: Number(offset) })
      }
    },
  })
  await once(process.stdin.resume(), 'end')
  await consumer.disconnect()
}

await { produce, consume }[mode]()
