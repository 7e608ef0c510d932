package copies

import "github.com/reprise-grid/reprise/internal/platform/contain"

// Contain runs some of a copy's work, and returns its panic, if any. Unless it is enabled, a panic is left to show.
// A panic may not end a job, which only a rule can. The copy throws its state away, and is stalled.
func Contain(enabled bool, work func()) error {
	if !enabled {
		work()
		return nil
	}
	return contain.Run(func() error {
		work()
		return nil
	})
}
