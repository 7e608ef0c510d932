package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAJobGivesTheFirstReadingIfNoNodeHasStatedOne(t *testing.T) {
	c := new(cluster)
	c.now.Store(new(reading))
	c.readNow("")
	c.readFrom(&reprisev1.Job{StartEpoch: 7, SubmittedAt: timestamppb.New(time.Unix(0, 70))})
	c.readNow("")
	c.readFrom(&reprisev1.Job{StartEpoch: 3, SubmittedAt: timestamppb.New(time.Unix(0, 30))})
	if got := c.now.Load(); got.epoch != 7 || got.time != "70" {
		t.Errorf("the reading is %+v", got)
	}
}
