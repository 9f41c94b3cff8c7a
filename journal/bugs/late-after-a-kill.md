# librdkafka read 4 ms late after a kill

**This bug is open, as `late-after-a-kill`, and no fix was tried.**

**How it showed.** `make chaos` failed: librdkafka's group got three events 2.003 to 2.004 s after their acks. A node had been killed within 50 ms of those acks, a second after 29 partitions had moved.
Two lanes were taken over 0.8 s later. The consumer had a heartbeat held until then, and one fetch refused at 0.5 s. The history does not show where its other 1.2 s went. We guess at its own waits before it asks for Metadata again.

| option | |
|---|---|
| Excuse every delay again, as at 7108f58. | No run would fail by chance, and none would notice a consumer that stalls for a minute. |
| **List it by itself.** | Chosen. Only the 0.75 s after a SIGKILL count, with no time to catch up, so after a lone kill a delivery still fails a run at 2.75 s. |

An independent review found the check at least as strict as at 7108f58, and wider than it need be. Any kill counts for every partition, with or without a takeover, and kills add up.

**Our wrong guess** was that the causes of late deliveries were known. Three of the first four long runs under the narrowed check each showed a new one:
[behind-a-heartbeat](behind-a-heartbeat.md), [held-for-an-owner](held-for-an-owner.md) and this. Each was listed after the run that showed it, and none was fixed. Expect another.
