package vm

import (
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// dict is a dict or a set: entries in insertion order, and an index to them.
//
// Lookups are charged by the probe, so the index must be the same after a
// restore. It is a function of the entries alone: its size follows from their
// number, and with linear probing a deletion that shifts the later entries back
// leaves the table that inserting only the survivors would have built.
type dict struct {
	header
	entries []entry // a deleted one is zero
	index   []int32 // 1 + a position in entries, or 0; nil for a small dict
	live    int
	first   int    // no entry before it is live
	version uint32 // changes whenever a key is added or removed
}

type entry struct {
	key, value Value
	hash       uint32
}

const (
	smallDict  = 8       // entries that are searched without an index
	cachedDict = 1 << 14 // entries beyond which a lookup is likely to miss the cache
)

func indexSize(entries int) int {
	if entries <= smallDict {
		return 0
	}
	return 2 << bits.Len(uint(entries-1))
}

// buildIndex returns the index of entries, and the probes that it took. It
// gives up, with probes negative, if the keys collide too much.
func buildIndex(entries []entry) (index []int32, probes int) {
	if len(entries) <= smallDict {
		return nil, 0
	}
	index = make([]int32, indexSize(len(entries)))
	for i, e := range entries {
		if e.key.IsAbsent() {
			continue
		}
		slot, distance := freeSlot(index, e.hash)
		if distance > maxProbes {
			return nil, -1
		}
		index[slot] = int32(i + 1)
		probes += 1 + distance
	}
	return index, probes
}

func freeSlot(index []int32, hash uint32) (slot, distance int) {
	mask := len(index) - 1
	for slot = int(hash) & mask; index[slot] != 0 && distance <= maxProbes; slot = (slot + 1) & mask {
		distance++
	}
	return slot, distance
}

func errCollisions() *Error {
	return Errorf(CodeCost, "more than %d keys of a dict or set have colliding hashes", maxProbes)
}

// reindex gives d new entries, or fails and leaves it unchanged.
func (m *Machine) reindex(d *dict, entries []entry) {
	m.chargeEach(len(entries), 2*fuelProbe+missCost(len(entries))/4)
	index, probes := buildIndex(entries)
	if probes < 0 {
		panic(errCollisions())
	}
	m.charge(int64(probes))
	d.entries, d.index = entries, index
}

// leaveRoom comes when a dict has done with some entries. If they lie in its own allocation, they must keep nothing alive.
func leaveRoom(old []entry) {
	if cap(old) == smallDict/2 {
		clear(old)
	}
}

func missCost(entries int) int64 { return int64(count(entries > cachedDict)) * 2 * fuelCacheMiss }

// find returns the position of key in d.entries, or -1.
func (m *Machine) find(d *dict, key Value, hash uint32, depth int) int {
	if d.index == nil {
		m.charge(int64(len(d.entries)))
		for i := range d.entries {
			if e := &d.entries[i]; e.hash == hash && !e.key.IsAbsent() && m.equal(e.key, key, depth) {
				return i
			}
		}
		return -1
	}
	m.charge(fuelProbe + missCost(len(d.entries)))
	mask := len(d.index) - 1
	for slot := int(hash) & mask; d.index[slot] != 0; slot = (slot + 1) & mask {
		m.charge(fuelProbe)
		if i := int(d.index[slot] - 1); d.entries[i].hash == hash && m.equal(d.entries[i].key, key, depth) {
			return i
		}
	}
	return -1
}

func (m *Machine) position(d *dict, key Value) int {
	i, _ := m.locate(d, key)
	return i
}

// get returns the value of key, or the absent Value.
func (m *Machine) get(d *dict, key Value) Value {
	if i, _ := m.locate(d, key); i >= 0 {
		return d.entries[i].value
	}
	return Value{}
}

// put sets the value of key, and reports whether the key is new.
func (m *Machine) put(d *dict, key, value Value) bool {
	i, hash := m.locate(d, key)
	if i >= 0 {
		if m.notesChangesOf(d) {
			m.note(note{object: m.changing, kind: wasElement, at: i, old: d.entries[i].value})
		}
		d.entries[i].value = value
		return false
	}
	m.insert(d, entry{key, value, hash})
	return true
}

// insert adds an entry whose key is new.
func (m *Machine) insert(d *dict, e entry) {
	m.reserve(entryBytes)
	m.charge(m.price(fuelObject+entryBytes/bytesPerFuel, fuelInsert))
	entries := d.entries
	if entries == nil {
		entries = new([smallDict / 2]entry)[:0]
	} else if len(entries) == cap(entries) {
		entries = Grow(m, entries, 1)
		leaveRoom(d.entries)
	}
	entries = append(entries, e)
	if indexSize(len(entries)) != len(d.index) {
		m.reindex(d, entries)
	} else {
		if d.index != nil {
			slot, distance := freeSlot(d.index, e.hash)
			if distance > maxProbes {
				panic(errCollisions())
			}
			d.index[slot] = int32(len(entries))
		}
		d.entries = entries
	}
	d.live++
	d.version++
	if m.notesChangesOf(d) {
		m.note(note{object: m.changing, kind: wasShorter, at: len(entries) - 1})
	}
}

// remove deletes key and returns its value, or the absent Value.
func (m *Machine) remove(d *dict, key Value) Value {
	if i := m.position(d, key); i >= 0 {
		return m.removeAt(d, i).value
	}
	return Value{}
}

func (m *Machine) removeAt(d *dict, i int) entry {
	removed, compacts := d.entries[i], len(d.entries) > 2*(d.live-1)+smallDict/2
	if m.notesChangesOf(d) && compacts {
		m.noteAll(m.changing)
	} else if m.notesChangesOf(d) {
		m.note(note{object: m.changing, kind: wasElement, at: i, old: removed.value})
		m.note(note{object: m.changing, kind: wasWith, at: i, old: removed.key, bits: uint64(removed.hash)})
	}
	if d.index != nil {
		m.fuel += d.unindex(i) * fuelProbe
	}
	d.entries[i] = entry{}
	d.live--
	d.version++
	d.skipDeleted()
	if compacts {
		m.chargeEach(len(d.entries), fuelVisit)
		live := make([]entry, 0, d.live)
		for _, e := range d.entries {
			if !e.key.IsAbsent() {
				live = append(live, e)
			}
		}
		m.reindex(d, live)
		d.first = 0
	}
	return removed
}

func (d *dict) skipDeleted() {
	for d.first < len(d.entries) && d.entries[d.first].key.IsAbsent() {
		d.first++
	}
}

// unindex is Knuth's Algorithm 6.4R. It returns the number of probes.
func (d *dict) unindex(i int) (probes int64) {
	mask := len(d.index) - 1
	hole := int(d.entries[i].hash) & mask
	for ; int(d.index[hole]) != i+1; hole = (hole + 1) & mask {
		probes++
	}
	for slot := (hole + 1) & mask; d.index[slot] != 0; slot = (slot + 1) & mask {
		probes++
		if home := int(d.entries[d.index[slot]-1].hash); (slot-home)&mask >= (slot-hole)&mask {
			d.index[hole], hole = d.index[slot], slot
		}
	}
	d.index[hole] = 0
	return probes
}

func (d *dict) clear() {
	leaveRoom(d.entries)
	*d = dict{header: d.header, version: d.version + 1}
}

// cloneDict returns an unfrozen shallow copy of a dict or set.
func (m *Machine) cloneDict(v Value) Value {
	d := v.dict()
	m.alloc(dictBytes + product(len(d.entries), entryBytes))
	c := &dict{
		entries: appendBulk(m, nil, d.entries...), index: appendBulk(m, nil, d.index...),
		live: d.live, first: d.first,
	}
	if m.snapshot != nil {
		c.version = d.version
	}
	return object(v.Kind(), c)
}

// hash gives equal hashes to equal values.
func (m *Machine) hash(v Value, depth int) uint64 {
	m.charge(fuelProbe)
	switch kind := v.Kind(); kind {
	case KindInt, KindNone, KindBool:
		return mix(v.n)
	case KindFloat:
		if f := v.float(); f == math.Trunc(f) && fitsInt(f) {
			return mix(uint64(int64(f)))
		}
		return mix(v.n)
	case KindString, KindBytes:
		m.chargeVisit()
		m.chargeBytes(v.Len())
		return xxhash.Sum64String(v.text())
	case KindTuple, KindStruct:
		m.chargeVisit()
		hash := uint64(kind)
		for _, e := range v.seq().elems {
			hash = mix(hash ^ m.hash(e, deeper(depth)))
		}
		return hash
	case KindComplex:
		re, im := v.parts()
		return m.hash(re, depth) + golden*(m.hash(im, depth)-mix(0)) // that of the real part, if that is all
	case KindFunction:
		return mix(uint64(v.function().proto.index))
	case KindBuiltin:
		return xxhash.Sum64String(v.builtin().name)
	case KindMethod:
		if m.rules.HashesMethods() {
			return xxhash.Sum64String(v.method().builtin.name)
		}
	}
	panic(Errorf(CodeType, "unhashable type: %s", v.Kind()))
}

// deeper counts one more level of a value's nesting.
func deeper(depth int) int {
	if depth >= MaxValueDepth {
		panic(Errorf(CodeDepth, "a value contains itself or is nested more than %d deep", MaxValueDepth))
	}
	return depth + 1
}
