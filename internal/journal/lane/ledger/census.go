package ledger

import "github.com/reprise-grid/reprise/internal/core/model"

const (
	// maxClients bounds a lane's streams of clients, idle or not. Live jobs keep theirs for the RetryPeriod, which allows them about 1,600 new ones a second.
	maxClients = 1 << 20
	// A job gets a new stream while the lane has more than leftPerOwn left for each of the job's own.
	leftPerOwn = 3
	// A researcher gets one while they have fewer than ownPerLeft for each that is left.
	ownPerLeft = 15
)

// census counts the streams of the jobs that may be near their bound. It is taken again after each sweep.
type census struct {
	sweep model.Epoch
	ofJob map[model.JobID]int
	// counted names the pages that it covers.
	counted map[model.JobID]bool
}

// HasRoom reports whether a leader may save an input that is Next, and if so counts it.
// One job can take a quarter of the lane's streams and one sender 15 in 16, and those with few are the last to be refused.
func (s *Streams) HasRoom(in *model.Input, sender string) bool {
	if in.Kind != model.KindClient {
		return true
	} else if _, known := s.clients.get(keyOf(in)); known {
		return true
	}
	if s.charges.of(sender, s.now) >= ownPerLeft*(maxClients-s.clients.count) || !s.jobHasRoom(in) {
		return false
	}
	s.charges.add(sender, s.now)
	return true
}

func (s *Streams) jobHasRoom(in *model.Input) bool {
	if sweep := s.epoch / sweepEvery; s.census == nil || s.census.sweep != sweep {
		s.census = &census{sweep: sweep, ofJob: map[model.JobID]int{}, counted: map[model.JobID]bool{}}
	}
	c, number, left := s.census, pageOf(keyOf(in)), maxClients-s.clients.count
	if p := s.clients.of[number]; !c.counted[number] {
		if p == nil || leftPerOwn*len(p.last) < left {
			return left > 0
		}
		c.counted[number] = true
		for key := range p.last {
			c.ofJob[key.cell.Job()]++
		}
	}
	if leftPerOwn*c.ofJob[in.Cell.Job()] >= left {
		return false
	}
	c.ofJob[in.Cell.Job()]++
	return true
}
