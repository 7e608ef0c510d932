package model

import (
	"encoding/binary"
	"slices"
)

// AppendWords appends the little-endian bytes of words to buf. Its loop is unrolled,
// like that of ReadWords, as every message and most records pass through them.
func AppendWords(buf []byte, words []uint64) []byte {
	start := len(buf)
	buf = slices.Grow(buf, 8*len(words))[:start+8*len(words)]
	out := buf[start:]
	for ; len(words) >= 4 && len(out) >= 32; words, out = words[4:], out[32:] {
		binary.LittleEndian.PutUint64(out, words[0])
		binary.LittleEndian.PutUint64(out[8:], words[1])
		binary.LittleEndian.PutUint64(out[16:], words[2])
		binary.LittleEndian.PutUint64(out[24:], words[3])
	}
	for i, word := range words {
		binary.LittleEndian.PutUint64(out[8*i:], word)
	}
	return buf
}

// ReadWords fills words from data, which must have 8 bytes for each.
func ReadWords(words []uint64, data []byte) {
	for ; len(words) >= 4 && len(data) >= 32; words, data = words[4:], data[32:] {
		words[0] = binary.LittleEndian.Uint64(data)
		words[1] = binary.LittleEndian.Uint64(data[8:])
		words[2] = binary.LittleEndian.Uint64(data[16:])
		words[3] = binary.LittleEndian.Uint64(data[24:])
	}
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(data[8*i:])
	}
}
