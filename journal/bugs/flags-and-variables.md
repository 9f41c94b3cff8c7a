# Commands acted on something other than what was named

**Found by** independent tests of the commands. The last row was found by reading.

| how it showed | cause | fix |
|---|---|---|
| With `DRIFTLOG_STORE` set, `user delete --brokers STAGING` deleted the user from the other cluster. | Each flag was filled from the environment by itself, and any store outranked the brokers. | Flags that answer one question are marked `Together`: if the command line has one, the environment supplies none. `--store` with `--brokers` from the same place is refused. |
| An empty `DRIFTLOG_TOPIC` made `acl remove` remove all of a user's ACLs. | Empty values were looked for before the environment was read. | One function reads it, and then checks. |
| `s3://b/team#1` and `s3://b/team#2` were one cluster. | Only the URL's host and path were used. | A URL with `#`, `?` or a user is refused. Taking the characters as part of the prefix would have moved a running cluster to an empty one. |
| At a mistyped prefix, `security show` said that no login was required, and began a cluster. | Every command claimed a mark. | Each says whether it reads, changes or may begin a cluster. Only `user set`, `acl allow`, `acl deny` and `security set` may. |
| Commands wrote to a store that nodes had found unsafe. | They raced it themselves, and did not read the record. | One that writes reads the same records as a node. |

**The same mistakes elsewhere.** `DRIFTLOG_PASSWORD_FILE` outranked `--password`, and `DRIFTLOG_JSON` outranked `--format`. A `DRIFTLOG_GROUP` that was meant for `consume` widened `acl allow --topic`.
An empty `--store` or `--brokers` meant the cluster on this machine, and an empty `--tls-client-ca` an open node.
An empty `--s3-endpoint` still means Amazon, since that is the only way to undo the variable on the command line.

**A wrong step.** The four settings of `security set` were first marked `Together` too, so that a node's `DRIFTLOG_SUPER_USERS` would not come back with `--require-tls`. A test of the fix found that
`--logins` then silently dropped `DRIFTLOG_REQUIRE_TLS`. They answer different questions, so that was undone. The command now refuses
if that variable would replace the cluster's super users beside a setting from the command line.

**Tests.** `cmd/driftlog/environment_test.go`, and `TestOpenDropsNoPartOfAURL`.

**Cost.** A shell that exports both `DRIFTLOG_STORE` and `DRIFTLOG_BROKERS` must tell `user` and `acl` which is meant.

## The other settings of `security set`

An independent test showed that `DRIFTLOG_REQUIRE_TLS=false` and `DRIFTLOG_LOGINS` took effect in a command that was about the super users. The check had been written for one setting.
It now covers all four: beside a flag for another setting, no variable may let anyone in. One that tightens security still counts. `TestAVariableOpensNoWayInBesideAnotherSetting` failed in all three cases before.
