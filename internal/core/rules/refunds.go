package rules

// RefundsStalls says that a stall of a second or more in the middle of a window is a fault, and is refunded.
// Before, only one that lasted to the window's end was.
func (s Set) RefundsStalls() bool { return s.Version() >= 4 }

// KeepsEveryRefund says that a payment remembers all the stretches that it has refunded. Before, it kept 32, and could refund an earlier one again.
func (s Set) KeepsEveryRefund() bool { return s.Version() >= 4 }

// PoolsOldRefunds says that a project keeps the faults behind its older refunds. Before, a booking that needed one of those made no heir.
func (s Set) PoolsOldRefunds() bool { return s.Version() >= 5 }
