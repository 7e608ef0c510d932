package index

import (
	"fmt"

	"github.com/reprise-grid/reprise/internal/platform/stall"
)

// Progress says how far the index has come towards an entry. It is idle while it has a Problem, which says more.
func (l *Lane) Progress(goal uint64) stall.Mark {
	l.mu.RLock()
	defer l.mu.RUnlock()
	at := l.open.books.Index
	return stall.Mark{
		What: fmt.Sprintf("its index of lane %d", l.Lane), At: at + l.imported.Load(), Idle: at >= goal || l.failure != nil,
		Cause: fmt.Sprintf("it waits for entry %d", at+1),
	}
}
