package trace

import "encoding/binary"

// Op is what the program does with a client's message besides noting it. It is the tag's low bits.
type Op int64

// The ops, as in the program.
const (
	Plain Op = iota
	Forward
	Call
	Crash
	Ops
)

// News is the tag of the messages that pass a tally's state on within its part.
const News = -1

// OpOf returns a tag's op.
func OpOf(tag int64) Op { return Op(tag) % Ops }

// Mix is one step of SplitMix64. It shares no code with the engine's.
func Mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Payload returns an input's bytes, and the sum of their words.
func Payload(tag int64) (payload []byte, sum uint64) {
	word := Mix(uint64(tag))
	for range 1 + word%16 {
		word = Mix(word)
		payload, sum = binary.LittleEndian.AppendUint64(payload, word), sum+word
	}
	return payload, sum
}

// Key returns a result's key. With up to 3 parts it may pick any of them, and there always the first of two listeners.
func Key(tag int64) uint64 { return []uint64{0, 1, 8, 12, 13, 20}[Mix(^uint64(tag))%6] }
