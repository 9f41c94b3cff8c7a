"""Idempotent librdkafka, behind a relay that holds one answer in four past the client's timeout."""
import socket
import struct
import threading
import time

from confluent_kafka import Producer, libversion
from confluent_kafka.admin import AdminClient, NewTopic


def requests(client, broker):
    while data := client.recv(65536):
        broker.sendall(data)

def answers(broker, client):
    stream, count = broker.makefile("rb"), 0
    while size := stream.read(4):
        body, count = stream.read(struct.unpack(">i", size)[0]), count + 1
        if count > 8 and count % 4 == 0:
            time.sleep(2.2)
        client.sendall(size + body)

def relay(listener):
    while True:
        client, broker = listener.accept()[0], socket.create_connection(("127.0.0.1", 29873))
        threading.Thread(target=requests, args=(client, broker), daemon=True).start()
        threading.Thread(target=answers, args=(broker, client), daemon=True).start()

threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", 29874)),), daemon=True).start()
topic, admin = f"t{time.time_ns()}", AdminClient({"bootstrap.servers": "127.0.0.1:29871"})
admin.create_topics([NewTopic(topic, 1, replica_assignment=[[1]])])[topic].result()
producer = Producer({"bootstrap.servers": "127.0.0.1:29874", "enable.idempotence": True, "socket.max.fails": 0,
                     "socket.timeout.ms": 1000, "client.software.name": "checkout", "client.software.version": "1.0.0"})
reports = []
for i in range(40):
    producer.produce(topic, str(i), on_delivery=lambda err, event: reports.append((err, event.offset())))
    producer.poll(0)
    time.sleep(0.6)
producer.flush(10)
stored = [offset for err, offset in reports if err is None]
print(f"librdkafka {libversion()[0]}: {len(stored)} successes, {sum(o is None or o < 0 for o in stored)} of them with no offset")
