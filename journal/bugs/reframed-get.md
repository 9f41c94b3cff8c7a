# Part of an object was taken for the whole

**Who found it.** A review of what each failed read leads to.

**How it showed.** A proxy cut the answer to a get, and gave the rest a new `Content-Length`. The object looked damaged, so a spill was taken for lost, and a retry could be stored again.

**The cause.** That header was the only word of an object's length.

**The fix** has two parts. A lost spill [lets in no retry](lost-spill.md) any more. And every get now asks for a range, even for a whole object, so the store repeats the length in `Content-Range`. A shorter body decides nothing, and the get is sent again.

| not built | why |
|---|---|
| Put the length in each object's metadata. | Objects that are already stored lack it. |
| Refuse an answer with no `Content-Range`. | HTTP lets a store ignore the range. Such a store would stop working. |
| Check such an answer by a listing. | That store would pay a listing for each get. |

**The cost.** A store's access log shows 206 for gets that had 200.

**The test.** `TestAGetThatAProxyCutsAndReframesDecidesNothing`.

**What is left.** A proxy that also drops or rewrites `Content-Range` makes an object look damaged, which can cost service. That is `reframed-get`, and `TestAGetThatAProxyCutsAndStripsOfItsRangeDecidesNothing` shows it.
