# Priorities under a throttle

## The problem

A throttling store refuses a flush as readily as a catch-up read, so ordering requests inside a node protects
nothing. The lower classes have to stay under a limit that nobody tells them, and that other nodes share. A 503 costs
a flush a round trip and holds up the flushes behind it: in the runs below, ack p99 held until about one put in 200
was refused, and rose by 17% at one in 100.

## Policies

`go test ./internal/store/driver -run '^$' -bench Storm -benchtime 1500x`. Each node flushes 43 times and reads live 10 times
a second, and has 128 catch-up readers. The local store has one token bucket, a tenth of a second deep. The 35 s of
storm are counted from its first instant. A cell is **ack p99 over its quiet value, puts refused, and the share of the
requests left over that catch-up used**, in the worse run by p99 of two (of three for the last row, of one for the first).

| policy | 1 node, 100/s | 3, 200/s | 3, 300/s | 3, 600/s | 8, 800/s |
|---|---|---|---|---|---|
| bounded concurrency alone | | | 102x, 8 a flush, 100% | | |
| halve at a 503, add 10/s each second | 1.04, 0.4%, 91% | **1.50**, 2.4%, 99% | 1.17, 1.0%, 95% | 1.00, 0.2%, 81% | 1.03, 0.6%, 96% |
| cut a quarter, creep back | 1.01, 0.2%, 90% | 1.11, 0.6%, 98% | 1.02, 0.4%, 93% | 1.00, 0.2%, 88% | 1.03, 0.4%, 96% |
| **the same, in volleys of four** | 1.01, 0.1%, 88% | 1.03, 0.5%, 96% | 1.01, 0.2%, 96% | 1.02, 0.3%, 93% | 1.01, 0.2%, 99% |

With the last, live-read p99 stayed within 1.03 times its quiet value and catch-up never used under 87%. The losers
are small edits of `pacer.go`: nothing paced; linear growth, a factor of 0.5 and no noise; `volleySize` 1.

TCP's rule needs a step, and no step suits every limit: 10/s touches a tight limit too often and is slow to fill a
wide one. Ours grows by a share of itself, 0.3% a second after a cut and doubling every 6 s.

**Volleys** were the surprise. Smooth pacing sounds kinder, but then every request is as likely as any other to find
the bucket empty. A volley needs four tokens and a flush one, so catch-up hears of the limit first.

## Tuning

The pacer is pure, so the simulated storm in `scheduler_test.go` runs a minute in some 30 ms. Means of 6 or 12 seeds:

- Volleys matter most with many nodes. With 30 at 2,500/s, 5.9% of flushes were refused without them and 0.4% with.
- The first version crept at its slowest after any cut. One node's opening burst drew a 503 at a rate far below the
  limit, and it used 35% of what was left for 20 s. Now a cut divides growth by 16, which closes in on the limit in two
  or three touches: 92%.
- A 150 ms silence after each cut, to let the bucket refill, changed nothing that we could see. Removed.
- **Random 503s**, which no pace can cure, held catch-up at 1 to 3 requests a second once they were 0.5% of all answers.
  A node now measures the share that it gets while its lower classes are idle, and excuses twice that: 217, 158 and
  48 a second at 0.5%, 1% and 4%. Four 503s in a row are taken for a real limit and wipe the measure.

Within the pace, packing, catch-up and collection share 16 : 8 : 1, and the pace never falls below 2 a second. Strict
priority would starve collection for as long as a storm lasts. Packing also gets 40 a second whatever the pace:
see [a-kill-in-a-storm.md](a-kill-in-a-storm.md).

## Limits

- Thirty nodes that all start a storm in the same millisecond get 1.9% of their flushes refused over the first 20 s
  (simulated), and 0.3% after. The starting pace of 32 a second knows nothing of the cluster's size.
- With no throttle the pace still starts at 32 a second and grows 2.7-fold a second, so a cold burst of 500 gets takes
  about 3 s. That is the price of not flooding a throttled store in the first round trip. Starting at 64 or 128 made it
  2.4 or 1.9 s instead of 2.9, and got 0.51% or 0.96% of flushes refused in a storm's first 20 s instead of 0.41% (simulated:
  three nodes, 200/s, 12 seeds). Half a second was not worth that, since p99 gives way at about 0.5%.
- Live reads are bounded in number but not paced. If they and flushes alone exceed the limit, both suffer.
- A full network sends no 503: see [catching-up-on-a-full-network.md](catching-up-on-a-full-network.md).
- There is one pace for the whole bucket, though S3 throttles reads and writes apart, by prefix.
