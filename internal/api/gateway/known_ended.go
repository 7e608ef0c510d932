package gateway

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/reprise-grid/reprise/internal/journal/replies"
)

const oldEndedJobs = 1 << 12

// endedJobs keeps ended jobs as long as their replies. Few older ones are kept, or they would go on filling the node's memory for hours.
type endedJobs struct {
	byID *simplelru.LRU[uint64, usedOutline]
}

type usedOutline struct {
	*outline
	usedAt time.Time
}

func newEndedJobs() endedJobs {
	byID, _ := simplelru.NewLRU[uint64, usedOutline](liveJobs, nil) // The size is positive.
	return endedJobs{byID}
}

// get returns nil for an unknown job.
func (e endedJobs) get(id uint64) *outline {
	job, known := e.byID.Peek(id)
	if known {
		e.put(id, job.outline)
	}
	return job.outline
}

func (e endedJobs) put(id uint64, o *outline) {
	now := time.Now()
	e.byID.Add(id, usedOutline{o, now})
	for e.byID.Len() > oldEndedJobs {
		if _, oldest, _ := e.byID.GetOldest(); now.Sub(oldest.usedAt) < replies.KeptFor {
			return
		}
		e.byID.RemoveOldest()
	}
}
