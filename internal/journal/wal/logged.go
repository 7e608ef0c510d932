package wal

import "sync/atomic"

var logged atomic.Uint64

// Logged returns how many bytes the logs of this process have saved.
func Logged() uint64 { return logged.Load() }
