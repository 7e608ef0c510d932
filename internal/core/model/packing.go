package model

import "encoding/binary"

func appendBytes(buf, b []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(b))), b...)
}

// reader unpacks fields in turn. After a failure it returns zeros, so callers check once.
type reader struct {
	buf    []byte
	at     int
	failed bool
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.buf)-r.at) {
		r.failed, r.at = true, len(r.buf)
		return nil
	}
	start := r.at
	r.at += int(n)
	return r.buf[start:r.at:r.at]
}

func (r *reader) byte() byte {
	if b := r.take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

func (r *reader) uvarint() uint64 {
	v, n := binary.Uvarint(r.buf[r.at:])
	if n <= 0 {
		r.failed, r.at = true, len(r.buf)
		return 0
	}
	r.at += n
	return v
}

// uvarints is uvarint for each of several, with the position in a register.
func (r *reader) uvarints(into []uint64) {
	rest := r.buf[r.at:]
	for i := range into {
		v, n := binary.Uvarint(rest)
		if n <= 0 {
			r.failed, r.at = true, len(r.buf)
			clear(into[i:])
			return
		}
		into[i], rest = v, rest[n:]
	}
	r.at = len(r.buf) - len(rest)
}

func (r *reader) fixed64() uint64 {
	if b := r.take(8); len(b) == 8 {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (r *reader) bytes() []byte { return r.take(r.uvarint()) }
