# Admission as a pure package

Overload is the next thing to be redesigned, and its rules lived in `transport` among sockets and timers. Only real processes could try them under a flood.

`admission` now has the three parts that decide: the allowance of memory, the gate and the throttle time. It is given its clock and its random draws.
`transport` keeps the timers, and the blocking at the gate. No rule or constant changed.

| option | verdict |
|---|---|
| Events in and effects out, as `chain.Owner` has | Every request would pass through a list of effects, under one lock. That is a change to the hot path, and belongs with the redesign. |
| **The same types, with channels that are closed to wake a waiter** | Chosen. The simulator polls those channels. |
| Also move the connections' tabs, the transfers' shares and the rooms | They hold pointers to connections and ask sockets about their queues. One ledger is to replace them, so they were left. |

The simulator's `Rush` drives one node's gate and memory with 2,000 to 4,000 clients, at half, three times and ten times its capacity. It fails if the gate admits everything.

It does not show the collapse that real nodes suffer. There the queue forms in epoll, where the gate cannot see it, and reading a request costs processor time
before it is admitted. The model has neither, and whole simulated clusters do not pass through `admission` yet.
