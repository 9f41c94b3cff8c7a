# A second reading of `--put-price`, and of a timeout whose answer was waiting

## `--put-price`

We read the change, and ran `driftlog dev` on a store of 3 to 9 ms with `kcat`.

| price | result |
|---|---|
| NaN, -1 | Refused, with the range. |
| 0 | 15 sends in a row took 0.23 s, and each was stored once. |
| 1000, the most that was allowed | A flush came every 4.6 s. **15 sends without idempotence stored 29 events.** We infer that an append timed out before its flush, and was sent again. The price and `--flush-interval` have since been bounded. |

By reading only: a replica sizes its look at the store by the default interval (`serve/replica/store.go`). With cheap puts a lane has more slots than that, so such a replica needs more rounds to catch up. That is not mended.

## A timeout whose answer was waiting

`test/apps` now lets the franz-go loop begin a new session after a timeout, if bytes were waiting in its socket and the instance itself had just been frozen. We only read this.
Both conditions must hold, so a node that stays silent is still blamed. A node that answers late while the instance is frozen is not, but the instance could not have told. We found it as strict as it can be.
