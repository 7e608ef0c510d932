package budget

import "testing"

func TestCheckpointsThatDoNotFitAreLoadedOneAtATime(t *testing.T) {
	const share = 100 << 20
	p := New(shareOf*share, nil)
	if !p.Reserve("a", 10<<20) || !p.Reserve("b", 10<<20) {
		t.Fatal("checkpoints that fit have to wait")
	}
	if p.Reserve("large", 80<<20) {
		t.Fatal("a checkpoint that does not fit is loaded beside others")
	}
	p.Release("a")
	if p.Release("b"); !p.Reserve("large", 80<<20) {
		t.Fatal("a large checkpoint is never loaded")
	}

	cell := p.Open(1<<32, "large")
	cell.Note(share+1, true)
	if p.Release("large"); p.Reserve("next", 10<<20) {
		t.Fatal("a checkpoint is loaded while the cells are past their share")
	}
	if !p.Reserve("tiny", 64<<10) {
		t.Fatal("a tiny checkpoint has to wait")
	}
	if cell.Close(); !p.Reserve("next", 10<<20) {
		t.Fatal("a checkpoint still waits, although room has been made")
	}
}
