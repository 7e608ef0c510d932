package budget

import "testing"

func TestOnlyCheckpointsThatFitAreLoadedWhole(t *testing.T) {
	const share = 100 << 20
	p := New(shareOf*share, nil)
	if !p.Reserve("a", 15<<20) || !p.Reserve("b", 15<<20) {
		t.Fatal("checkpoints that fit are refused")
	}
	if p.Reserve("c", 15<<20) {
		t.Fatal("room is promised twice")
	}
	p.Release("a")
	if p.Release("b"); p.Reserve("large", 80<<20) {
		t.Fatal("a checkpoint that does not fit is loaded whole")
	}
	p.Open(1<<32, "a").Note(share + 1)
	if p.Reserve("next", 10<<20) || !p.Reserve("small", 64<<10) {
		t.Fatal("while the cells are past their share, exactly the small checkpoints should be loaded whole")
	}
}
