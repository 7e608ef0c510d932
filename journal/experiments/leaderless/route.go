package main

import "encoding/binary"

type route int

const (
	unlinked route = iota
	linked
	wide
	routes
)

var routeNames = [routes]string{"unlinked", "linked", "wide"}

// corvane lists that workload's sources of inputs: each class's devices, and then its clients.
var corvane = []struct {
	route     route
	perSecond float64
	bytes     int
}{
	{linked, 12000, 512}, {linked, 1000, 256},
	{unlinked, 4500, 256}, {unlinked, 200, 128},
	{unlinked, 36000, 32}, {unlinked, 500, 64},
	{unlinked, 4800, 1024}, {unlinked, 300, 512},
	{wide, 900, 256}, {wide, 900, 1024}, {wide, 20, 64},
}

const callBytes, smallBytes = 256, 64

// steps is how many times a route is ordered.
func (r route) steps() int {
	if r == unlinked {
		return 1
	}
	return 3
}

// ends is how many replies it gives.
func (r route) ends() int {
	if r == wide {
		return branches
	}
	return 1
}

// onward returns where a message goes after the step that computed x, and its size.
func (p *plan) onward(r route, step, branch, home int, x uint64) (shard, bytes int) {
	switch {
	case r == linked && step == 0:
		return p.serviceOf(home), callBytes
	case r == linked:
		return home, smallBytes
	case step == 0:
		return p.spread(branch), smallBytes
	}
	return p.spread(int(x % branches)), smallBytes
}

// mix is one step of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func payload(x uint64, branch, bytes int) []byte {
	out := make([]byte, 0, bytes)
	for i := range uint64(bytes / 8) {
		out = binary.LittleEndian.AppendUint64(out, mix(x+uint64(branch+1)<<32+i))
	}
	return out
}

// handle is all that a job computes.
func handle(payload []byte) uint64 {
	var sum uint64
	for ; len(payload) >= 8; payload = payload[8:] {
		sum += binary.LittleEndian.Uint64(payload)
	}
	return mix(sum)
}
