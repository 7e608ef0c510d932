package grid

import (
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

// listedWindows is the most that byID keeps in a list.
const listedWindows = 64

// byID holds a part's reservations in order of id. Most parts have a few, which a list reaches with fewer cache misses than a tree.
type byID struct {
	// tree takes the list's place once that is full.
	list []listed
	tree *btree.Map[uint64, *reservation]
}

type listed struct {
	id uint64
	*reservation
}

// find looks from the front, where windows expire, unless the id is a new one.
func (m *byID) find(id uint64) (i int, found bool) {
	if n := len(m.list); n == 0 || m.list[n-1].id < id {
		return n, false
	}
	for m.list[i].id < id {
		i++
	}
	return i, m.list[i].id == id
}

func (m *byID) Len() int {
	if m.tree != nil {
		return m.tree.Len()
	}
	return len(m.list)
}

func (m *byID) Get(id uint64) (*reservation, bool) {
	if m.tree != nil {
		return m.tree.Get(id)
	} else if i, found := m.find(id); found {
		return m.list[i].reservation, true
	}
	return nil, false
}

func (m *byID) Set(id uint64, r *reservation) {
	if len(m.list) == listedWindows {
		m.tree = new(btree.Map[uint64, *reservation])
		for _, l := range m.list {
			m.tree.Load(l.id, l.reservation)
		}
		m.list = nil
	}
	if m.tree != nil {
		m.tree.Load(id, r)
	} else if i, found := m.find(id); found {
		m.list[i].reservation = r
	} else {
		m.list = slices.Insert(m.list, i, listed{id, r})
	}
}

func (m *byID) Delete(id uint64) {
	if m.tree != nil {
		m.tree.Delete(id)
	} else if i, found := m.find(id); found {
		m.list = slices.Delete(m.list, i, i+1)
	}
}

// All yields them in order. None may be set or deleted meanwhile.
func (m *byID) All() iter.Seq2[uint64, *reservation] {
	return func(yield func(uint64, *reservation) bool) {
		if m.tree != nil {
			m.tree.Scan(yield)
		}
		for _, l := range m.list {
			if !yield(l.id, l.reservation) {
				return
			}
		}
	}
}

func (m *byID) Keys() []uint64 { return m.FirstKeys(math.MaxInt) }

func (m *byID) FirstKeys(most int) []uint64 {
	ids := make([]uint64, 0, min(most, m.Len()))
	for id := range m.All() {
		if len(ids) == most {
			break
		}
		ids = append(ids, id)
	}
	return ids
}
