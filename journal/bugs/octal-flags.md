# `topic trim -p 010` deleted the events of partition 8

**Who found it.** An independent test of the operator's tools. Shells give such numbers for `{000..511}`.

**The cause.** pflag reads whole numbers as Go's source does, so a leading zero means octal. Offsets were read in decimal.

**The fix.** `cli.Root` makes every flag of whole numbers decimal, in all commands and from variables too. `0x10` is refused.

**The test.** `TestNumbersInFlagsAndVariablesAreDecimal`.
