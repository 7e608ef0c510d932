package ledger

import "github.com/reprise-grid/reprise/internal/core/model"

// maxClients bounds a lane's streams of clients, idle or not.
const maxClients = 1 << 19

// census counts the streams of clients. It is taken again after each sweep.
type census struct {
	sweep model.Epoch
	total int
	ofJob map[model.JobID]int
}

// HasRoom reports whether a leader may save an input that is Next, and if so counts it. A job gets a new stream
// while it has fewer than the lane has left. So one job can take half, and those with few are the last to be refused.
func (s *Streams) HasRoom(in *model.Input) bool {
	if in.Kind != model.KindClient || len(s.last) < maxClients/2 {
		return true
	} else if _, known := s.last[keyOf(in)]; known {
		return true
	}
	if sweep := s.epoch / sweepEvery; s.census == nil || s.census.sweep != sweep {
		s.census = &census{sweep: sweep, ofJob: map[model.JobID]int{}}
		for key := range s.last {
			if model.Kind(key.kind) == model.KindClient {
				s.census.add(key.cell.Job())
			}
		}
	}
	if s.census.ofJob[in.Cell.Job()] >= maxClients-s.census.total {
		return false
	}
	s.census.add(in.Cell.Job())
	return true
}

func (c *census) add(job model.JobID) {
	c.total++
	c.ofJob[job]++
}
