package model

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func TestWordsOfEveryLength(t *testing.T) {
	var words []uint64
	want := []byte("head")
	for n := range uint64(20) {
		got, back := AppendWords([]byte("head"), words), make([]uint64, n)
		if ReadWords(back, want[4:]); !bytes.Equal(got, want) || !slices.Equal(back, words) {
			t.Fatalf("%x became %x, and came back as %x", words, got, back)
		}
		words = append(words, (n+1)*0x0102030405060708)
		want = binary.LittleEndian.AppendUint64(want, words[n])
	}
}
