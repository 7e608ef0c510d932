package placement

import "testing"

func TestThreeWorkersShareTheKeepingOfShards(t *testing.T) {
	r := newRig(1)
	r.alive = append(r.alive, 2, 3)
	r.run(20)
	for _, node := range r.alive {
		if n := r.keeps(node); n < 5 || n > 6 {
			t.Errorf("worker %d keeps %d of 16 shards", node, n)
		}
	}
}
