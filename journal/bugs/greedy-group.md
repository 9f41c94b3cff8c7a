# One group's members keep new groups out

**How it showed.** A client joined one group with 64 members of 256 KiB. A new group in that shard then got INVALID_COMMIT_OFFSET_SIZE, until those members' sessions ended.

**Cause.** New groups are refused once three quarters of the room are taken, and one group's members may take seven eighths or all of it.

**Fix.** When room is short, the shard looks for a group whose members hold over an eighth of it. The other groups then get the shard's own room, 1/128 of the node's, on top of what they had, as far as they would fit without those members.
A lower limit for each group lost: it would refuse large groups that work today. So did leaving those members out of the count: new groups would then take the room that is kept for resuming.

**Test.** `TestOneGroupsMembersLeaveRoomForANewGroup`.

**Cost.** A shard can be an eighth larger, and still fits a segment's head. A request that lacks room takes a pass over the shard's members, unless nothing has changed since the last.
