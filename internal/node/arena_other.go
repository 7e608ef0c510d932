//go:build !linux

package node

// arena does nothing on this system.
type arena struct{}

func reserveArena(uint64) arena { return arena{} }

func (arena) populate(uint64) {}
