"""Copies payments, and totals them by merchant in Quix Streams' state."""

import faulthandler
import signal
import sys

from quixstreams import Application

faulthandler.register(signal.SIGQUIT)  # as a JVM does
brokers, _, state_dir = sys.argv[1:]
app = Application(brokers, consumer_group="app", state_dir=state_dir, processing_guarantee="exactly-once", auto_offset_reset="earliest")


def topic(name):
    return app.topic(name, key_deserializer="str", value_deserializer="str", key_serializer="str", value_serializer="str")


def merchant(payment):
    return payment.split()[1]


def add(payment, state):
    count, total = state.get("total", (0, 0))
    count, total = count + 1, total + int(payment.split()[2])
    state.set("total", (count, total))
    return f"{count} {total}"


payments = app.dataframe(topic("payments")).to_topic(topic("copies"), key=merchant)
payments.group_by(merchant, name="merchant").apply(add, stateful=True).to_topic(topic("totals"))
app.run()
