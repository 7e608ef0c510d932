package model

import "testing"

// Each node reads every crossing's head several times.
func BenchmarkReadingCrossings(b *testing.B) {
	var entry []byte
	for i := range 256 {
		in := Input{
			Kind: KindCrossing, Cell: CellOf(JobID(1+i%7*300), i%17, 1), Source: uint64(CellOf(264, i/16, 1)),
			Seq: uint64(90_000 + i), Prev: 3000, Epoch: 3001, Body: make([]byte, 60+i%5*100),
		}
		entry = in.Append(entry)
	}
	for b.Loop() {
		if err := Validate(entry); err != nil {
			b.Fatal(err)
		}
	}
}
