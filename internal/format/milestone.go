package format

import "fmt"

// MilestonesPrefix has the milestones. Each says, by its key alone, that a lane has committed every slot before a position.
// They are apart from the lane's other objects, which may be lost together, as by a restore that leaves its folders out.
const MilestonesPrefix = "milestones/"

// LaneMilestonesPrefix is no folder, so a filter that leaves out those with the lane's name spares it.
func LaneMilestonesPrefix(lane LaneID) string { return fmt.Sprintf("%s%05d-", MilestonesPrefix, lane) }

// MilestoneKey sorts newest first. So a zombie's milestone, or one that is put back from a backup, hides no later one.
func MilestoneKey(lane LaneID, next Position) string {
	p := next.inverse()
	return fmt.Sprintf("%s%010d-%019d", LaneMilestonesPrefix(lane), p.Epoch, p.Slot)
}

// ParseMilestoneKey is the inverse of MilestoneKey.
func ParseMilestoneKey(lane LaneID, key string) (Position, error) {
	var p Position
	if _, err := fmt.Sscanf(key, LaneMilestonesPrefix(lane)+"%d-%d", &p.Epoch, &p.Slot); err == nil && p.Epoch >= 0 && p.Slot >= 0 && key == MilestoneKey(lane, p.inverse()) {
		return p.inverse(), nil
	}
	return Position{}, strayKey(key)
}

// EncodeMilestone repeats the key, in the form of a seal.
func EncodeMilestone(lane LaneID, next Position) []byte { return Seal{Lane: lane, At: next}.Encode() }
