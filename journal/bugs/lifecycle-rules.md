# A lifecycle rule that would expire the log went unreported

An independent review found that `doctor` exited with 0 for such a rule, and that nodes said nothing. `doctor` also advised suspending versioning and then called that "off", though every delete still leaves a marker.

`doctor` now fails for a rule that expires the log's objects, or moves them to a class that must be restored. Since that is now a failure, it passes over rules that cannot
apply: those for tags, and those for folders that hold nothing of the log.

| how a node could know | result |
|---|---|
| Ask for the bucket's rules | Refused: it is a call and a permission that nodes do not have, and it would miss a rule that is added later. |
| Read `x-amz-expiration` in the answers to its puts (chosen) | It costs no request. It shows no rule that archives, and nothing on a store that does not send the header. |

The node logs an error and counts such puts for an alert. It goes on serving: the harm is at least a day away, removing the rule prevents it, and stopping would save no object.
