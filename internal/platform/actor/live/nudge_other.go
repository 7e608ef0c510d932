//go:build !linux

package live

import "time"

// nudger does nothing, since Go's short timers need no help here.
type nudger struct{}

func (nudger) after(time.Duration) {}
func (nudger) close()              {}
