package driver

// growStack makes room for the sixty frames of AWS's library in one step. A new goroutine's stack would otherwise
// double four times on the way, and each time Go looks up every frame on it.
//
//go:noinline
func growStack(at int) byte {
	var room [24 << 10]byte
	return room[at]
}
