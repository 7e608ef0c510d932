package shard

// bodies holds those of the crossings that are pushed or supplied, but not both.
type bodies map[stamp]*body

type stamp struct{ source, seq uint64 }

type body struct {
	bytes  []byte
	waiter *slot
	// decision takes the place of bytes for an input that came by Expect.
	decision *lateDecision
}

// Supply gives a crossing the body that it was pushed without. It may come
// first, and is then kept until that Push. Comparing the body with the stamp's
// Check is up to the caller.
func (s *Set) Supply(source, seq uint64, bytes []byte) {
	b := s.bodies.meet(stamp{source, seq})
	b.bytes = bytes
	if b.waiter != nil && b.waiter.at != nil {
		s.enqueue(b.waiter)
	}
}

// meet returns the same body to the first two callers with one stamp.
func (all bodies) meet(key stamp) *body {
	b := all[key]
	if b == nil {
		b = new(body)
		all[key] = b
	} else {
		delete(all, key)
	}
	return b
}
