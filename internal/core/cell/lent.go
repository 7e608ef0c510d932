package cell

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// lentOutcomeBytes is about what an outcome takes besides its items.
const lentOutcomeBytes = 256

// changedCommand is a bit that no command's id has.
const changedCommand = 1 << 62

// lentOutcome is what one command is to get, or one booking.
type lentOutcome struct {
	job, command   uint64
	device         string
	domain         reprisev1.Domain
	request, items []byte
	settings       int
	lentRole
	taken bool
}

// lentRole is as in a journalpb.Loan_Outcome. It is zero in a loan from before semantics 3.
type lentRole struct {
	process, rank uint64
	failure       reprisev1.Reason
	booking       bool
}

// measured reports whether it is a device's own outcome.
func (r lentRole) measured() bool { return r.failure == noReason && !r.booking }

// lentOutcomes are taken in any order, each at a cost that does not depend on their number.
type lentOutcomes struct {
	all   []lentOutcome
	left  int
	bytes int64
	// windows has the device of each booking that has been taken, by handle.
	windows btree.Map[uint64, string]
	// passed has the ids of the commands that are to run on a device, whatever is left. Those that had an end in the rerun are there with changedCommand too.
	passed btree.Set[uint64]
	// devices and queues only speed up searches, which give what a scan of all would.
	devices []lentDevice
	queues  map[lentKey][]int
}

type lentDevice struct {
	name   string
	domain reprisev1.Domain
}

// lentKey names a queue of outcomes: those of a device, of a device and request, or of a process.
type lentKey struct {
	// device counts from 1.
	device   int
	request  [sha256.Size]byte
	process  uint64
	bookings bool
}

func (l *lentOutcomes) add(o lentOutcome) {
	keys := []lentKey{{process: o.process, bookings: o.booking}}
	if o.measured() {
		d := lentDevice{o.device, o.domain}
		if !slices.Contains(l.devices, d) {
			l.devices = append(l.devices, d)
		}
		key := lentKey{device: slices.Index(l.devices, d) + 1}
		keys = append(keys, key)
		copy(key.request[:], o.request)
		keys = append(keys, key)
	}
	if l.queues == nil {
		l.queues = map[lentKey][]int{}
	}
	for _, key := range keys {
		l.queues[key] = append(l.queues[key], len(l.all))
	}
	l.all, l.left, l.bytes = append(l.all, o), l.left+1, l.bytes+lentOutcomeBytes+int64(len(o.items))
}

// extend adds items to the last outcome. None must have been taken.
func (l *lentOutcomes) extend(items []byte) {
	if last := len(l.all) - 1; last >= 0 {
		l.all[last].items, l.bytes = append(l.all[last].items, items...), l.bytes+int64(len(items))
	}
}

// head returns the first outcome of a queue that is left, or -1.
func (l *lentOutcomes) head(key lentKey) int {
	queue := l.queues[key]
	at := slices.IndexFunc(queue, func(i int) bool { return !l.all[i].taken })
	if at < 0 {
		delete(l.queues, key)
		return -1
	}
	l.queues[key] = queue[at:]
	return queue[at]
}

func (w *wish) allows(device string, domain reprisev1.Domain) bool {
	return device == w.device || w.device == "" && domain == w.domain && !slices.Contains(w.avoid, device)
}

// find returns the first outcome that a device gave which a booking allows, and that answers a request unless that is zero. It returns -1 for none.
func (l *lentOutcomes) find(w *wish, request [sha256.Size]byte) int {
	found := -1
	for i, d := range l.devices {
		if !w.allows(d.name, d.domain) {
			continue
		}
		if at := l.head(lentKey{device: i + 1, request: request}); at >= 0 && (found < 0 || at < found) {
			found = at
		}
	}
	return found
}

func (l *lentOutcomes) take(at int) lentOutcome {
	o := l.all[at]
	l.all[at] = lentOutcome{taken: true}
	if l.left, l.bytes = l.left-1, l.bytes-int64(len(o.items)); l.left == 0 {
		*l = lentOutcomes{}
	}
	return o
}

// nobody is the process of an outcome whose turn has passed.
const nobody = math.MaxUint64

// passOver gives up the next outcome of a process. A device's own is kept without its items, so that it counts as unused.
func (l *lentOutcomes) passOver(at int) {
	o := &l.all[at]
	if !o.measured() {
		l.take(at)
		return
	}
	key := lentKey{process: o.process}
	l.queues[key], l.bytes = l.queues[key][1:], l.bytes-int64(len(o.items))
	o.process, o.items = nobody, nil
}

// walk covers those that are left.
func (l *lentOutcomes) walk(k *codec, settings int, roles bool) {
	fields := func(o *lentOutcome) {
		numbers(k, &o.job, &o.command)
		k.name(&o.device)
		walkDomain(k, &o.domain)
		k.bytes(&o.request)
		k.bytes(&o.items)
		if bounded(k, &o.settings, 0, settings); roles {
			numbers(k, &o.process, &o.rank)
			numbers(k, &o.failure)
			k.flags(&o.booking)
		}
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
	if roles {
		walkMap(k, &l.windows, k.name)
		walkSet(k, &l.passed)
	}
}
