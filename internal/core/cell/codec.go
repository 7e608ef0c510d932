package cell

import (
	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/vm"
)

// codec either saves fields or loads them. One walk over the state serves both,
// so the two cannot drift apart.
type codec struct {
	encoder *vm.Encoder
	decoder *vm.Decoder
	invalid bool
	// hasSettings says that the program sees devices' settings.
	hasSettings, hasLaterSettings bool
	// hasNotes says that a step may be undone by its changes.
	hasNotes bool
}

func (k *codec) loading() bool { return k.decoder != nil }
func (k *codec) ok() bool      { return !k.loading() || !k.invalid && k.decoder.Err() == nil }

// require checks what the cell relies on in loaded state. A save goes on, and must leave the cell as it is.
func (k *codec) require(condition bool) { k.invalid = k.invalid || !condition }

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func numbers[T integer](k *codec, fields ...*T) {
	for _, field := range fields {
		if k.loading() {
			*field = T(k.decoder.Int())
		} else {
			k.encoder.Int(int64(*field))
		}
	}
}

// bounded is a number from low to high. Any other loads as low.
func bounded[T integer](k *codec, field *T, low, high T) {
	numbers(k, field)
	if *field < low || *field > high {
		if k.require(false); k.loading() {
			*field = low
		}
	}
}

func (k *codec) flags(fields ...*bool) {
	for _, field := range fields {
		if k.loading() {
			*field = k.decoder.Bool()
		} else {
			k.encoder.Bool(*field)
		}
	}
}

func (k *codec) text(field *string) {
	if k.loading() {
		*field = k.decoder.String()
	} else {
		k.encoder.String(*field)
	}
}

// name is text that will go into a protobuf field.
func (k *codec) name(field *string) {
	k.text(field)
	k.require(*field == validText(*field))
}

func (k *codec) bytes(field *[]byte) {
	if k.loading() {
		*field = []byte(k.decoder.String())
	} else {
		k.encoder.String(string(*field))
	}
}

func (k *codec) values(fields ...*vm.Value) {
	for _, field := range fields {
		if k.loading() {
			*field = k.decoder.Value()
		} else {
			k.encoder.Value(*field)
		}
	}
}

func (k *codec) thread(field *vm.Thread) {
	if !k.loading() {
		k.encoder.Thread(field)
		return
	}
	thread := k.decoder.Thread()
	if k.require(thread != nil); thread != nil {
		thread.MoveTo(field)
	}
}

func (k *codec) payload(field **reprisev1.Payload) {
	optional(k, field, func(p *reprisev1.Payload) {
		raw, json := p.GetRaw(), p.GetJson()
		k.bytes(&raw)
		k.name(&json)
		if k.loading() && json != "" {
			p.Value = &reprisev1.Payload_Json{Json: json}
		} else if k.loading() {
			p.Value = &reprisev1.Payload_Raw{Raw: raw}
		}
	})
}

// count saves a length, or returns the one that was saved.
func (k *codec) count(length int) int {
	if k.loading() {
		return k.decoder.Count()
	}
	k.encoder.Uint(uint64(length))
	return length
}

func optional[T any](k *codec, field **T, walk func(*T)) {
	present := *field != nil
	if k.flags(&present); !present {
		return
	}
	if k.loading() {
		*field = new(T)
	}
	walk(*field)
}

func list[T any](k *codec, field *[]T, walk func(*T)) {
	for i, n := 0, k.count(len(*field)); i < n && k.ok(); i++ {
		if k.loading() {
			var zero T
			*field = append(*field, zero)
		} else {
			k.encoder.SpillIfFull()
		}
		walk(&(*field)[i])
	}
}

func pointers[T any](k *codec, field *[]*T, walk func(*T)) {
	list(k, field, func(element **T) {
		if k.loading() {
			*element = new(T)
		}
		walk(*element)
	})
}

func numberList[T integer](k *codec, field *[]T) { list(k, field, func(n *T) { numbers(k, n) }) }

// rows walks a table whose ids are all below a limit.
func rows[T any](k *codec, t *table[T], limit uint64, walk func(id uint64, value *T)) {
	n := k.count(t.len())
	if !k.loading() {
		for id, value := range t.entries {
			numbers(k, &id)
			walk(id, value)
		}
		return
	}
	for lowest := uint64(0); n > 0 && k.ok(); n-- {
		var id uint64
		numbers(k, &id)
		k.require(id >= lowest && id < limit)
		lowest = id + 1
		value := new(T)
		walk(id, value)
		t.add(id, value)
	}
}

func walkMap[V any](k *codec, m *btree.Map[uint64, V], each func(*V)) {
	keys, values := m.KeyValues()
	numberList(k, &keys)
	list(k, &values, each)
	k.require(len(keys) == len(values))
	for i := 0; k.loading() && k.ok() && i < len(keys); i++ {
		m.Set(keys[i], values[i])
	}
}

func walkSet(k *codec, s *btree.Set[uint64]) {
	keys := s.Keys()
	numberList(k, &keys)
	for i := 0; k.loading() && i < len(keys); i++ {
		s.Insert(keys[i])
	}
}
