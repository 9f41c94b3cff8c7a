# A door exposed an open node that kept to loopback

**This is fixed,** before doors were released. It was found by reading, when doors were joined with `--allow-open`.

A node that authenticates nobody refuses to listen beyond loopback without `--allow-open`. That check now covers `--door-listen`. But a door on 0.0.0.0 of the same machine reached the node on loopback, and gave anyone full access.

**The fix.** Such a node refuses a relayed client unless both addresses in its PROXY header are on loopback, and its log says which flag to pass.
The door's word needs no trust here, since it can only make the node refuse more. `TestADoorBringsANodeThatKeepsToLoopbackNoClientFromBeyondIt` has the cases.

| considered | why not |
|---|---|
| An `--allow-open` flag for the door. | A door cannot know whether nodes authenticate, so a secured cluster's doors would need it too. |
| Nodes tell doors that they are open, and a door stops. | HAProxy as a door would still expose them. |

## Health checks

A balancer's check may begin with the PROXY command LOCAL. Nodes reset that connection and logged a warning. The specification has the receiver use the connection's own addresses, so it is now served as a direct client's,
with the same TLS and login: `TestAProxyThatSpeaksForItselfIsServedAsADirectClient`.
