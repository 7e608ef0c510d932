package shard

// checkFuel is the work between two checks, unless an operation asks for one sooner.
const checkFuel = 1 << 20

// RunAll runs a Set without a Governor until no cell can go on. It calls check now and then, even
// within an operation, with the bytes that are about to be allocated. An error
// from check is returned at once, and the Set must not be used further.
func (s *Set) RunAll(check func(allocating int64) error) (err error) {
	if !s.busy() {
		s.Run(0)
		return nil
	}
	s.env.Yield = func(allocating int64) {
		if err = check(allocating); err != nil {
			s.closed = true
			panic(abandoned{})
		}
	}
	for more := true; more && err == nil; {
		before := s.fuel
		if more = s.Run(checkFuel); err == nil && before/checkFuel != s.fuel/checkFuel {
			err = check(0)
		}
	}
	s.env.Yield = nil
	return err
}
