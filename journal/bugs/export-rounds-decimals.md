# An export rounded amounts in silence

**Who found it.** An independent test of `export`.

**How it showed.** In a `double` column, 90071992547409.93 became 90071992547409.94, and 9007199254740993 became 9007199254740992. The rows had no `error`.

**The cause.** Any number that parsed was taken to fit.

**The fix.** A number fits only if the shortest text of its double has the same digits. Any other is null, with an `error`, as the manual says of a misfit. `--columns auto` makes a `string` of a field whose sample has one.

To take any number that its double gives back at the number's own count of digits was weighed, and not built. That would spare producers that print doubles with 17 digits, but a reader shows 900719925474099.12 as 900719925474099.1.

**The cost.** Such a producer's 0.10000000000000001 is now a misfit, so its field needs a `string` column. A number of over 15 characters is printed once more.

**The test** is `TestNoNumberIsRounded`.
