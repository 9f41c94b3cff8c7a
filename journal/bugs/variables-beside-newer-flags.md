# A variable outranked a flag, where the flag was new

**Found by** reading the flags of one line of work against the rule of the other, that a flag outranks any variable that answers the same question. No release had these.

| | what happened |
|---|---|
| `--store-endpoint` | It is another name for `--s3-endpoint`, so `DRIFTLOG_S3_ENDPOINT` replaced it, and the command went to another store. The same held the other way round. |
| `--user`, `--token-file` | Either was refused if the other's variable was set. |
| `security set` | `DRIFTLOG_LOGINS` could add tokens as a way to log in, in a command that was about another setting. |

`TestAFlagOutranksTheVariableOfAnotherThatAnswersTheSameQuestion` and `TestAVariableOpensNoWayInBesideAnotherSetting` show them.
