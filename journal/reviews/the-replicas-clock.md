# A review of the replicas' clock

An independent review read [the fix](../bugs/l14-woken-owners-echo.md) that counts a short suspension in a replica's age. It found no fault, and changed no code.

- **Jitter** between the two clocks adds up once in 25 ms at most, however often the clock is read, and only makes replicas older: `TestJitterBetweenTheClocksAddsUpByTheTickAndNotByTheLook`.
- **Steps and slews.** It never goes back, or slower than the monotonic clock: `TestElapsedGoesByWhicheverClockHasMovedMore`. Both tests set the two readings apart through the layout of `time.Time`, which they check.
- **Other clocks**, by reading. The owner only echoes a ping's time. What is compared with this clock otherwise is a duration.
- **Races**, by reading. It takes no lock. A look that is not stored gives less than 25 ms past the last stored one, and the next stored one at least that.

The test change is stricter: an expected failure became a plain one, and the member must then look again.
