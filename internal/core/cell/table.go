package cell

import (
	"cmp"
	"slices"
)

// table maps ids to objects, and lists them in the order of their ids, which a
// Go map cannot. It suits ids that are handed out in rising order.
type table[T any] struct {
	rows []row[T] // sorted; a removed row stays, empty, until the array is full
	head int      // rows before it are empty
	live int
}

type row[T any] struct {
	id    uint64
	value *T
}

func (t *table[T]) len() int { return t.live }

func (t *table[T]) search(id uint64) (int, bool) {
	if len(t.rows) > 0 {
		if i := id - t.rows[0].id; i < uint64(len(t.rows)) && t.rows[i].id == id {
			return int(i), true
		}
	}
	return slices.BinarySearchFunc(t.rows, id, func(r row[T], id uint64) int { return cmp.Compare(r.id, id) })
}

// guess returns the object with that id if no row before it has been dropped, and otherwise any or nil.
func (t *table[T]) guess(id uint64) *T {
	if len(t.rows) == 0 || id-t.rows[0].id >= uint64(len(t.rows)) {
		return nil
	}
	return t.rows[id-t.rows[0].id].value
}

// get returns nil if the id is not in the table.
func (t *table[T]) get(id uint64) *T {
	if i, found := t.search(id); found {
		return t.rows[i].value
	}
	return nil
}

// add needs an id above all that the table holds. It must not be called during an iteration.
func (t *table[T]) add(id uint64, value *T) {
	if len(t.rows) == cap(t.rows) && t.live <= len(t.rows)/2 {
		t.rows = slices.DeleteFunc(t.rows, func(r row[T]) bool { return r.value == nil })
		t.head = 0
	}
	t.rows = append(t.rows, row[T]{id, value})
	t.live++
}

func (t *table[T]) remove(id uint64) {
	if i, found := t.search(id); found && t.rows[i].value != nil {
		t.rows[i].value = nil
		t.live--
	}
}

// first returns the object with the lowest id, or nil.
func (t *table[T]) first() *T {
	for ; t.head < len(t.rows); t.head++ {
		if value := t.rows[t.head].value; value != nil {
			return value
		}
	}
	return nil
}

// entries yields each id and object. The caller may remove any meanwhile.
func (t *table[T]) entries(yield func(uint64, *T) bool) {
	for i := t.head; i < len(t.rows); i++ {
		if r := t.rows[i]; r.value != nil && !yield(r.id, r.value) {
			return
		}
	}
}

func (t *table[T]) all(yield func(*T) bool) {
	t.entries(func(_ uint64, value *T) bool { return yield(value) })
}
