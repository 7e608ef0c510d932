package cell

import "testing"

func TestABusyCellKeepsItsBufferAmongQuietOnes(t *testing.T) {
	env := new(Env)
	cells, sizes := []*Cell{New(1, env), New(2, env), New(3, env)}, []int{100, 400 << 10, 100}
	records := make([]byte, ReusedBlockBytes)
	epoch := func() {
		for i, c := range cells {
			c.openBlock()
			if c.records = append(c.records, records[:sizes[i]]...); cap(c.records) > max(smallBlockBytes, 2*sizes[i]) {
				t.Fatalf("a block of %d bytes has a buffer of %d", sizes[i], cap(c.records))
			}
		}
		for _, i := range []int{0, 2, 1} {
			cells[i].closeBlock()
		}
	}
	if allocations := testing.AllocsPerRun(10, epoch); allocations > 0 {
		t.Errorf("an epoch allocates %v times", allocations)
	}
}
