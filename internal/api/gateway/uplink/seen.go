package uplink

const (
	// seenReach of a cell's latest replies are remembered, for the latest seenCells. That is
	// enough to drop what its second copy sends soon after the first.
	seenReach = 4096
	seenCells = 1 << 13
)

// seenReplies is what is remembered of one cell.
type seenReplies struct {
	highest uint64
	bits    [seenReach / 64]uint64
}

// repeated notes a reply's number, and reports whether it is known to have come before.
func (s *seenReplies) repeated(number uint64) bool {
	if number+seenReach <= s.highest {
		return false
	}
	if number >= s.highest+seenReach {
		*s = seenReplies{highest: number}
	}
	for s.highest < number {
		s.highest++
		s.bits[s.highest%seenReach/64] &^= 1 << (s.highest % 64)
	}
	word, bit := &s.bits[number%seenReach/64], uint64(1)<<(number%64)
	was := *word&bit != 0
	*word |= bit
	return was
}
