package timing

// UsualLink is the bytes a second, each way, that a node's sizes were chosen for: those of a small cloud machine.
const UsualLink Link = 500_000_000

// A Link is the bytes a second that a node's network carries each way. The zero Link is the usual one.
type Link int64

// Scale takes a size or a rate that suits the usual link, and returns what takes this one as long. A wider link changes nothing.
func (l Link) Scale(usualBytes int64) int64 {
	if l <= 0 || l >= UsualLink {
		return usualBytes
	}
	return int64(float64(usualBytes) * float64(l) / float64(UsualLink))
}
