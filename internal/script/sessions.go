package script

import (
	"strings"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// poolMark is in the names of a pool's own threads and processes, and of the strands in which its tasks open sessions.
const poolMark = "/pool:"

// isWorkers reports whether a request opens or closes a session for a pool's worker. How many do follows the machine and its timing.
func isWorkers(e *record.Entry) bool {
	return (e.Op == record.OpOpen || e.Op == record.OpClose) && isPools(e.Strand)
}

// isPools reports whether a strand is that of a pool's worker, outside its tasks.
func isPools(strand string) bool {
	return strings.HasPrefix(strand[max(strings.LastIndexByte(strand, '/'), 0):], poolMark)
}

// workersSessions has the hash of the request that opened each session of a pool's worker.
// Any worker may take a task, so those that were opened alike stand for each other.
type workersSessions map[int64]string

func (s workersSessions) note(e *record.Entry) {
	if e.Op == record.OpOpen && isWorkers(e) {
		s[e.Tag()] = e.Hash
	}
}

// same reports whether a request is the old one, whose sessions are those others.
func (s workersSessions) same(asked, old *record.Entry, others workersSessions) bool {
	alike := *asked
	if hash, known := s[asked.Session]; known && hash == others[old.Session] {
		alike.Session = old.Session
	}
	return old.SameRequest(&alike)
}
