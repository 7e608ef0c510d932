//go:build !linux

package node

// arena does nothing on this system.
type arena struct{ bytes uintptr }

func reserveArena(uint64) arena { return arena{} }

func (arena) populate(uint64) {}
