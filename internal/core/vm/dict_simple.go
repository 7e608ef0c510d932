package vm

import "github.com/cespare/xxhash/v2"

// Nearly all keys are simple: ints, short strings, or short tuples of those.
// This file does for them what hash and find would, in one pass and for one charge.

const simpleTuple = 8 // elements

// simpleHash returns the hash of an int or a short string, and its price, which is 0 for any other key.
func simpleHash(key Value) (hash uint64, fuel int64) {
	switch {
	case key.isInt():
		return mix(key.n), fuelProbe
	case key.isShortString():
		return xxhash.Sum64String(key.shortText()), fuelProbe + int64(key.n&lengthMask)/4
	}
	return 0, 0
}

func simpleTupleHash(elems []Value) (hash uint64, fuel int64) {
	hash = uint64(KindTuple)
	for _, e := range elems {
		part, price := simpleHash(e)
		if price == 0 {
			return 0, 0
		}
		hash, fuel = mix(hash^part), fuel+price+fuelInstruction
	}
	return hash, fuel
}

// locate returns the position of key in d.entries, or -1, and its hash.
func (m *Machine) locate(d *dict, key Value) (position int, hash uint32) {
	if m.rules.HasShortCuts() {
		full, fuel := simpleHash(key)
		if fuel == 0 && key.is(KindTuple) && len(key.seq().elems) <= simpleTuple {
			full, fuel = simpleTupleHash(key.seq().elems)
		}
		if fuel != 0 {
			return m.findSimple(d, key, uint32(full), fuel), uint32(full)
		}
	}
	hash = uint32(m.hash(key, 0))
	return m.find(d, key, hash, 0), hash
}

// findSimple charges that fuel for the key, and again for each other key of a large dict that has its hash.
func (m *Machine) findSimple(d *dict, key Value, hash uint32, fuel int64) (position int) {
	position, each := -1, fuel
	if d.index == nil {
		for i := range d.entries {
			if e := &d.entries[i]; e.hash == hash && (e.key == key || sameSimpleKey(e.key, key)) {
				position = i
				break
			}
		}
	} else {
		fuel += lookupFuel(len(d.entries))
		mask := len(d.index) - 1
		for slot := int(hash) & mask; d.index[slot] != 0; slot = (slot + 1) & mask {
			fuel += fuelProbe / 2
			if i := int(d.index[slot] - 1); d.entries[i].hash == hash {
				if e := &d.entries[i]; e.key == key || sameSimpleKey(e.key, key) {
					position = i
					break
				}
				fuel += each
			}
		}
	}
	m.charge(fuel)
	return position
}

// firstWithHash searches a dict that has no index. The inner loop inlines it.
func (d *dict) firstWithHash(hash uint32) *entry {
	for i := range d.entries {
		if d.entries[i].hash == hash {
			return &d.entries[i]
		}
	}
	return nil
}

// sameSimpleKey compares any key with a simple one.
func sameSimpleKey(other, simple Value) bool {
	switch {
	case simple.isInt():
		return other == simple || !other.isInt() && other.isScalar() && equalScalars(other, simple)
	case other.n != simple.n || other.isNumber():
		return false
	case simple.tag() == KindString:
		return other.shortText() == simple.shortText()
	}
	a, b := other.seq().elems, simple.seq().elems
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] && !sameSimpleKey(a[i], b[i]) {
			return false
		}
	}
	return len(a) == len(b)
}

// lookupFuel rises as a table outgrows each of the processor's caches.
func lookupFuel(entries int) int64 {
	return int64(count(entries > cachedDict/4)*fuelVisit + count(entries > cachedDict)*2*fuelVisit + count(entries > 4*cachedDict)*3*fuelCacheMiss/2)
}
