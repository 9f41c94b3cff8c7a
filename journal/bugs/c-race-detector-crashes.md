# The race detector crashed in a test that runs in virtual time

**How it showed.** `make race` failed once in `test/history`, with "ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346" and no report of a race. It was not reproduced in six runs of 45 s.

**The cause** is [in Go](https://github.com/golang/go/issues/78156). In virtual time all timers fire on one context of the race detector (`unlockAndRun` in `runtime/time.go`), and two threads that use it at once corrupt it.
Most timers are fired by one goroutine, which keeps the time. But one that is due already is fired by whoever receives from it, or for `AfterFunc` by whoever sets it. That includes a ticker whose reader was busy.
With a runtime that prints each firing by a receiver, that package had 625, all from chores that slept for no time.

**The first fix.** A chore that is due sets no timer (`TestAChoreThatIsDueSetsNoTimer`). Other packages still had about a hundred such firings, and any new test or library can add more.

**The second.** `make race` builds with an overlay of that one file, in which such firings take a lock: [scripts/race-flags](../../scripts/race-flags). The detector does not see the runtime's locks, and its contexts are as before,
so it finds the same races. Nothing else is built with the overlay. To run one processor would also have stopped the crash, but tests would then meet fewer interleavings.

**The test** is `TestTimersThatAreDueAtOnceDoNotCrashTheRaceDetector`, which is built only with the overlay. On three cores it crashed in 12 runs of 20 without that, two of them with the same message, and in none of 20 with it.
With the overlay, Go's own tests of `synctest` pass, and three races that we planted around timers were each reported in 10 runs of 10.

**The cost.** The script knows that function by its checksum, from Go 1.26.8. With another text, or a toolchain that Go has downloaded by itself, it says so and changes nothing. A plain `go test -race` can still crash: give it `$(scripts/race-flags)`.
Delete the script once Go has a fix.
