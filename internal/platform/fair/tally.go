package fair

import "maps"

// littleOf is what makes a holding little: that part of an even share. Were there thousands of owners,
// each let in for holding little when it came, they would together hold about one more room.
const littleOf = 8

// Tally is what each owner holds of something. The zero value is empty.
type Tally struct {
	Total int64
	of    map[string]int64
}

// Add changes what an owner holds.
func (t *Tally) Add(owner string, amount int64) {
	if t.of == nil {
		t.of = map[string]int64{}
	}
	if t.of[owner] += amount; t.of[owner] == 0 {
		delete(t.of, owner)
	}
	t.Total += amount
}

// Of returns what an owner holds.
func (t *Tally) Of(owner string) int64 { return t.of[owner] }

// Clone returns a copy.
func (t *Tally) Clone() Tally { return Tally{t.Total, maps.Clone(t.of)} }

// Little reports whether an owner who took that much more would still hold so little of a room that it need not wait when that is full.
func (t *Tally) Little(owner string, more, room int64) bool {
	return t.of[owner]+more <= room/littleOf/int64(len(t.of)+1)
}
