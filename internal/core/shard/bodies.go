package shard

type stamp struct{ source, seq uint64 }

type body struct {
	bytes  []byte
	waiter *slot
}

// Supply gives a crossing the body that it was pushed without. It may come
// first, and is then kept until that Push. Comparing the body with the stamp's
// Check is up to the caller.
func (s *Set) Supply(source, seq uint64, bytes []byte) {
	b := s.meet(stamp{source, seq})
	b.bytes = bytes
	if b.waiter != nil && b.waiter.at != nil {
		s.enqueue(b.waiter)
	}
}

// meet returns the same body to the first two callers with one stamp.
func (s *Set) meet(key stamp) *body {
	b := s.bodies[key]
	if b == nil {
		b = new(body)
		s.bodies[key] = b
	} else {
		delete(s.bodies, key)
	}
	return b
}
