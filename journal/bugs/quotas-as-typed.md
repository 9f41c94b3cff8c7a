# Quotas were misread, or refused for a key that asked for nothing

**Found by** an independent test of quotas, before their release.

| how it showed | the cause | the fix |
|---|---|---|
| `producer_byte_rate=1,5MB` gave 15 MB a second. | The parser of sizes drops every comma, for all flags. | A size is refused if its comma could be a decimal one. `1,500,000` is still taken. |
| `--for-user '*'` limited nobody. | It means everyone in an ACL, and is a name in a quota, as in Kafka. | `quota set` refuses it, and names `--each-user`. The protocol takes it as before, and `quota remove` too. |
| An operator that names all four of Kafka's keys could set none. | Removing `controller_mutation_rate` failed the entry, as setting it does. | Removing it does nothing. A misspelt key is still refused. |

**The tests.** `TestASizeWithACommaIsTakenOnlyIfThatCannotBeADecimalOne`, `TestQuotasAreSetThroughANodeOrOnTheBucket` and `TestRemovingTheMutationRateWhichCannotBeSetFailsNoOtherQuota`.
