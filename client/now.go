package client

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// nowHeader holds an epoch and its time. newSinceHeader repeats such a time, to say that a request id is younger.
	nowHeader      = "Reprise-Now"
	newSinceHeader = "Reprise-New-Since"

	// A reading of the cluster's time is replaced after rereadAfter, and is of use for readingLife.
	rereadAfter = time.Second
	readingLife = time.Minute
	// epochSlack keeps a message from waiting for a lane that is behind the reading.
	epochSlack = 500
)

// reading is the cluster's time as a response gave it. By it the cluster can tell a new request from a
// retry of one that it has forgotten. An old reading is as safe as a fresh one, and only of less use.
type reading struct {
	epoch uint64
	time  string
	taken time.Time
}

func (c *cluster) readNow(header string) {
	if last := c.now.Load(); last.epoch == 0 || time.Since(last.taken) > rereadAfter {
		digits, now, _ := strings.Cut(header, " ")
		// A node that has heard of no epoch states none, and an old reading is of more use than that.
		if epoch, _ := strconv.ParseUint(digits, 10, 64); epoch > 0 || last.epoch == 0 {
			c.now.Store(&reading{epoch, now, time.Now()})
		}
	}
}

// readFrom takes a job's submission as the first reading. A node that has just started states none, and answers in a pipe bring none.
func (c *cluster) readFrom(job *reprisev1.Job) {
	if last := c.now.Load(); last.epoch == 0 && job.GetSubmittedAt() != nil {
		c.now.CompareAndSwap(last, &reading{job.StartEpoch, strconv.FormatInt(job.SubmittedAt.AsTime().UnixNano(), 10), last.taken})
	}
}

// recent returns a reading of the last minute, if a node has one to give.
func (c *Client) recent(ctx context.Context) (_ *reading, err error) {
	if last := c.now.Load(); last.epoch == 0 || time.Since(last.taken) > readingLife {
		_, err = Call(ctx, c, API.WhoAmI, &reprisev1.WhoAmIRequest{})
	}
	return c.now.Load(), err
}

// passed returns an epoch that every sound lane has reached.
func (r *reading) passed() uint64 { return max(r.epoch, epochSlack) - epochSlack }
