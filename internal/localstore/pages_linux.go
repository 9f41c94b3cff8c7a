package localstore

import "golang.org/x/sys/unix"

// preferHugePages spares a growing store one page fault for every 4 KiB. A kernel may refuse.
func preferHugePages(slab []byte) { _ = unix.Madvise(slab, unix.MADV_HUGEPAGE) }
