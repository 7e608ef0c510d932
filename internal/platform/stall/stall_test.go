package stall

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyWhatHasWorkAndStandsStillIsAProblem(t *testing.T) {
	var board Board
	for second := range uint64(8) {
		marks := []Mark{
			{What: "the stuck one", At: 7, Cause: "its disk is gone"},
			{What: "the moving one", At: second / 4},
			{What: "the idle one", Idle: true},
			{What: "the one that was idle", Idle: second < 4},
		}
		if second != 3 {
			marks = append(marks, Mark{What: "the one that was away"})
		}
		now := time.Duration(second) * time.Second
		var want []string
		if now >= Limit {
			want = []string{"the stuck one has not advanced for " + now.String() + ": its disk is gone"}
		}
		if got := board.Problems(now, marks...); !slices.Equal(got, want) {
			t.Errorf("after %v the problems are %q, want %q", now, got, want)
		}
	}
}
