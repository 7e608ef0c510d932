package vm

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
)

// ranked is a key as a word that orders as the key does, or as its first bytes do, and its position.
type ranked struct {
	rank     uint64
	position int32
}

const (
	rankedBytes = 16
	// fewKeys are sorted sooner by comparing them.
	fewKeys = 32
	// fuelRank pays for the eight passes over one key.
	fuelRank = 40
)

// rankOf returns the rank of an int, a float or a short string, if it is of that kind.
func rankOf(key Value, kind Kind) (rank uint64, ok bool) {
	switch {
	case kind == KindInt && key.isInt():
		return key.n ^ 1<<63, true
	case kind == KindFloat && key.isFloat():
		if key.float() < 0 {
			return ^key.n, true
		}
		return key.n | 1<<63, true // both zeros alike, and NaN last
	case kind == KindString && key.isShortString():
		var first [8]byte
		copy(first[:], key.text())
		return binary.BigEndian.Uint64(first[:]), true
	}
	return 0, false
}

// simpleOrder is sortedOrder for many keys that are all ints, all floats or all short strings. For others it returns nil.
func (m *Machine) simpleOrder(keys []Value, reverse bool) []int32 {
	if !m.rules.HasShortCuts() || len(keys) <= fewKeys {
		return nil
	}
	kind, flip := keys[0].Kind(), uint64(count(reverse))*math.MaxUint64
	m.chargeEach(len(keys), fuelInstruction)
	if slices.ContainsFunc(keys, func(key Value) bool { _, ok := rankOf(key, kind); return !ok }) {
		return nil
	}
	m.reserve(product(len(keys), 2*rankedBytes))
	m.charge(16*fuelCacheMiss + product(len(keys), fuelRank+lookupFuel(len(keys))/4))
	items := make([]ranked, len(keys))
	for i, key := range keys {
		rank, _ := rankOf(key, kind)
		items[i] = ranked{rank ^ flip, int32(i)}
	}
	if items = m.radixSort(items); kind == KindString {
		m.breakTies(items, keys, 1-2*count(reverse))
	}
	order := make([]int32, len(items))
	for i, item := range items {
		order[i] = item.position
	}
	return order
}

// radixSort is stable. It skips the bytes in which all ranks agree.
func (m *Machine) radixSort(from []ranked) []ranked {
	var differing uint64
	for _, item := range from {
		differing |= item.rank ^ from[0].rank
	}
	to := make([]ranked, len(from))
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		m.Pace(product(len(from), fuelRank/8))
		var next [256]int32
		for _, item := range from {
			next[byte(item.rank>>shift)]++
		}
		before := int32(0)
		for digit, n := range next {
			next[digit], before = before, before+n
		}
		for _, item := range from {
			place := &next[byte(item.rank>>shift)]
			to[*place] = item
			*place++
		}
		from, to = to, from
	}
	return from
}

// breakTies orders each run of strings that begin alike. No two items tie, and
// the charge follows the length of the run, so how the library sorts changes nothing.
func (m *Machine) breakTies(items []ranked, keys []Value, sign int) {
	for len(items) > 0 {
		n := 1
		for n < len(items) && items[n].rank == items[0].rank {
			n++
		}
		if n > 1 {
			m.chargeEach(n*bits.Len(uint(n)), fuelVisit+lookupFuel(n)/4)
			slices.SortFunc(items[:n], func(a, b ranked) int {
				return cmp.Or(sign*strings.Compare(keys[a.position].text(), keys[b.position].text()), cmp.Compare(a.position, b.position))
			})
		}
		items = items[n:]
	}
}
