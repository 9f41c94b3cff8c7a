package main

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A huge page is resident as a whole, even where Go counts a part of it as given back. So only the heap's lowest quarter has them.
// Go fills that first and keeps it full, and connections, requests and producer tables are mostly there. A small heap has no slack for it.
const hugeDivisor, leastHeapForHugePages = 4, 768 << 20

// adviseHugePages asks for huge pages where Linux gives them only on request, as many distributions have it. Each request
// touches some dozens of objects that have left the processor's cache, and in a virtual machine finding their pages is half of that wait.
//
// Go has no call for this. But it never unmaps its heap, so advice for a large array outlasts the array, which is never touched.
// It must be called while the heap is nearly empty. See journal/hot-path.md.
func adviseHugePages(heapBytes int64) {
	if heapBytes < leastHeapForHugePages {
		return
	}
	_ = unix.Madvise(untouched(int(heapBytes/hugeDivisor)), unix.MADV_HUGEPAGE) // a kernel without them is only slower
	debug.FreeOSMemory()
}

// untouched is make without the zeroing, which Go does to a whole array if any page of it has been used before. That can take seconds.
func untouched(bytes int) []byte {
	var room strings.Builder
	room.Grow(bytes)
	room.WriteByte(0) // an empty string has no address
	return unsafe.Slice(unsafe.StringData(room.String()), bytes)
}
