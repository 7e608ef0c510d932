package model

// A message whose sender waits for its reply has an address of its own, so that no other reply can pass for
// that one. It lies below every session's and above every agent's. Its high bits, the mailbox, are
// the same for all of a session's messages, and are what a gateway listens for.
const (
	ownAddressMark = 1 << 61
	ownAddressLow  = 1<<41 - 1
)

// OwnAddress returns the address of one message of a session. It differs from that of the session's others to the same job.
// Jobs pass addresses on, so each job's begin far from the others'. Up to semantics 4, gateways gave every job those of job 0.
func OwnAddress(session uint64, job JobID, part int, seq uint64) uint64 {
	const goldenStep = (ownAddressLow+1)*618033988750/1000000000000 | 1
	return ownAddressMark | session&(ownAddressMark-1)&^ownAddressLow | (session+uint64(job)*goldenStep+seq<<partBits+uint64(part))&ownAddressLow
}

// IsOwnAddress reports whether an address comes from OwnAddress.
func IsOwnAddress(address uint64) bool { return address&^(ownAddressMark-1) == ownAddressMark }

// Mailbox returns the address under which outputs to an address are listened for.
func Mailbox(address uint64) uint64 {
	if IsOwnAddress(address) {
		return address &^ ownAddressLow
	}
	return address
}
