package node

import (
	"slices"

	"golang.org/x/sys/unix"
)

const canPopulate = true

// populate asks for a block's pages, huge ones if there are any, which halves the time of a cache miss on a
// virtual machine. It is only advice, so errors do not matter. Each call holds up the process's mappings, so each is short.
func populate(block []byte) {
	const hugePage = 2 << 20
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	for pages := range slices.Chunk(block, hugePage) {
		_ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE)
	}
}
