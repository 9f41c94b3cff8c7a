package format

import "fmt"

// MilestonesPrefix has the milestones. Each says, by its key alone, that a lane has committed every slot before a position.
// They are apart from the lane's other objects, which may be lost together, as by a restore that leaves its folders out.
const MilestonesPrefix = "milestones/"

func LaneMilestonesPrefix(lane LaneID) string { return fmt.Sprintf("%s%05d/", MilestonesPrefix, lane) }

// MilestoneKey sorts newest first. So a zombie's milestone, or one that is put back from a backup, hides no later one.
func MilestoneKey(lane LaneID, next Position) string {
	return LaneMilestonesPrefix(lane) + next.inverse().key()
}

// ParseMilestoneKey is the inverse of MilestoneKey.
func ParseMilestoneKey(lane LaneID, key string) (Position, error) {
	if p, ok := positionAfter(LaneMilestonesPrefix(lane), key); ok && key == MilestoneKey(lane, p.inverse()) {
		return p.inverse(), nil
	}
	return Position{}, strayKey(key)
}

// EncodeMilestone repeats the key, in the form of a seal.
func EncodeMilestone(lane LaneID, next Position) []byte { return Seal{Lane: lane, At: next}.Encode() }
