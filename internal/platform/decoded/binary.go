package decoded

import "google.golang.org/protobuf/encoding/protowire"

// Binary weighs a message in Protobuf's encoding. Like the decoder, it stops where that is malformed.
func (s *Shape) Binary(data []byte) (weight int) {
	if s == nil {
		return 0
	} else if s.numbered == nil {
		return s.size
	}
	for weight = s.size; len(data) > 0; {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			break
		}
		var value []byte
		var n int
		if data = data[tagBytes:]; kind == protowire.BytesType {
			value, n = protowire.ConsumeBytes(data)
		} else {
			n = protowire.ConsumeFieldValue(number, kind, data)
		}
		if n < 0 {
			break
		}
		if data = data[n:]; int(number) < len(s.numbered) && s.numbered[number] != nil {
			weight += s.numbered[number].binaryField(value)
		}
	}
	return weight
}

func (s *Shape) binaryField(value []byte) int {
	switch {
	case s.packable:
		return s.each * max(len(value), 1)
	case s.each > 0:
		return s.each + s.element.Binary(value)
	}
	return s.Binary(value)
}
