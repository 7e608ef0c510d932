package cell

import (
	"crypto/sha256"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// lentOutcomeBytes is about what an outcome takes besides its items.
const lentOutcomeBytes = 256

type lentOutcome struct {
	job, command   uint64
	device         string
	domain         reprisev1.Domain
	request, items []byte
	settings       int
	// twin is the next outcome of the same request and device, or 0.
	twin  int
	taken bool
}

// lentOutcomes are taken in any order, each at a cost that does not depend on their number.
type lentOutcomes struct {
	all   []lentOutcome
	left  int
	bytes int64
	// devices and twins only speed up searches, which give what a scan of all would.
	devices []lentDevice
	twins   map[twinKey]twinList
}

type lentDevice struct {
	name   string
	domain reprisev1.Domain
	// No outcome of the device is left before first.
	first, left int
}

type twinKey struct {
	request [sha256.Size]byte
	device  int
}

type twinList struct{ first, last int }

func (l *lentOutcomes) keyOf(o *lentOutcome) (key twinKey) {
	key.device = slices.IndexFunc(l.devices, func(d lentDevice) bool { return d.name == o.device && d.domain == o.domain })
	copy(key.request[:], o.request)
	return key
}

func (l *lentOutcomes) add(o lentOutcome) {
	key, at := l.keyOf(&o), len(l.all)
	if key.device < 0 {
		key.device, l.devices = len(l.devices), append(l.devices, lentDevice{name: o.device, domain: o.domain, first: at})
	}
	if l.twins == nil {
		l.twins = map[twinKey]twinList{}
	}
	list, exists := l.twins[key]
	if exists {
		l.all[list.last].twin = at
	} else {
		list.first = at
	}
	list.last = at
	l.twins[key], l.all = list, append(l.all, o)
	l.devices[key.device].left++
	l.left, l.bytes = l.left+1, l.bytes+lentOutcomeBytes+int64(len(o.items))
}

// extend adds items to the last outcome. None must have been taken.
func (l *lentOutcomes) extend(items []byte) {
	if last := len(l.all) - 1; last >= 0 {
		l.all[last].items, l.bytes = append(l.all[last].items, items...), l.bytes+int64(len(items))
	}
}

// find returns the first outcome that is from a device which a booking allows, and that answers a request unless that is nil. It returns -1 for none.
func (l *lentOutcomes) find(w *wish, request *[sha256.Size]byte) int {
	found := -1
	for i := range l.devices {
		d := &l.devices[i]
		if d.left == 0 || d.name != w.device && (w.device != "" || d.domain != w.domain || slices.Contains(w.avoid, d.name)) {
			continue
		}
		if request == nil {
			for o := &l.all[d.first]; o.taken || o.device != d.name || o.domain != d.domain; o = &l.all[d.first] {
				d.first++
			}
			found = earlier(found, d.first)
		} else if list, exists := l.twins[twinKey{*request, i}]; exists {
			found = earlier(found, list.first)
		}
	}
	return found
}

func earlier(found, at int) int {
	if found < 0 {
		return at
	}
	return min(found, at)
}

// take removes an outcome that find has returned for a request.
func (l *lentOutcomes) take(at int) lentOutcome {
	o := l.all[at]
	key := l.keyOf(&o)
	if o.twin == 0 {
		delete(l.twins, key)
	} else {
		l.twins[key] = twinList{o.twin, l.twins[key].last}
	}
	l.all[at] = lentOutcome{taken: true}
	l.devices[key.device].left--
	if l.left, l.bytes = l.left-1, l.bytes-int64(len(o.items)); l.left == 0 {
		*l = lentOutcomes{}
	}
	return o
}

// walk covers those that are left.
func (l *lentOutcomes) walk(k *codec, settings int) {
	fields := func(o *lentOutcome) {
		numbers(k, &o.job, &o.command)
		k.name(&o.device)
		walkDomain(k, &o.domain)
		k.bytes(&o.request)
		k.bytes(&o.items)
		bounded(k, &o.settings, 0, settings)
	}
	n := k.count(l.left)
	for i := 0; i < len(l.all) && !k.loading(); i++ {
		if !l.all[i].taken {
			k.encoder.SpillIfFull()
			fields(&l.all[i])
		}
	}
	for ; n > 0 && k.loading() && k.ok(); n-- {
		var o lentOutcome
		fields(&o)
		l.add(o)
	}
}
