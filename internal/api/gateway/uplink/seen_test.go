package uplink

import (
	"math/rand/v2"
	"testing"
)

func TestOnlyAReplyThatCameBeforeIsDropped(t *testing.T) {
	var seen seenReplies
	came, highest, r := map[uint64]bool{}, uint64(0), rand.New(rand.NewPCG(1, 1))
	for i := range 200_000 {
		reach := []int{4, 100, 2 * seenReach}[i/100%3]
		number := uint64(max(1, int(highest)-reach+r.IntN(reach+reach/4+1)))
		if i%5000 == 0 {
			number = highest + seenReach + uint64(r.IntN(3)) - 1
		}
		if got, want := seen.repeated(number), came[number] && number+seenReach > highest; got != want {
			t.Fatalf("reply %d, after %d, is called repeated: %t", number, highest, got)
		}
		came[number], highest = true, max(highest, number)
	}
}
