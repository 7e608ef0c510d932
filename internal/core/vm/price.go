package vm

import "bytes"

// A price is about what a census would count for some content once it is decoded. Working it out allocates
// nothing, and stops soon after it has passed the most that matters. Malformed content has some price too.

// MostPricePerByte bounds the price of well-formed content.
const MostPricePerByte = dictBytes

// PriceBytes prices what Machine.Bytes is given.
func PriceBytes(data []byte) int64 { return valueBytes + textBytes(int64(len(data))) }

// PriceValue prices what DecodeValue is given. Containers come before their elements, so it need not follow the nesting.
func PriceValue(data []byte, most int64) (price int64) {
	for r := (reader{data: data}); len(r.data) > 0 && price <= most; {
		price += valueBytes + r.skipOwn(Kind(r.byte()))
	}
	return price
}

// skipOwn reads a value apart from the values that it holds, and returns what it takes besides their slots.
func (r *reader) skipOwn(kind Kind) int64 {
	switch kind {
	case KindBool, KindInt:
		r.Uint()
	case KindFloat:
		r.word()
	case KindComplex:
		return int64(len(r.take(complexBytes)))
	case KindRange:
		_, _, _ = r.Uint(), r.Uint(), r.Uint()
		return objectBytes
	case KindMatrix:
		rows, cols, _ := r.Count(), r.Count(), r.Bool()
		return objectBytes + int64(len(r.take(int(min(product(rows, product(cols, complexBytes)), MaxEncodedBytes)))))
	case KindString, KindBytes:
		return textBytes(int64(len(r.take(r.Count()))))
	case KindInts, KindFloats, KindWords:
		return arrayBytes(len(r.take(8*r.Count())) / 8)
	case KindDict:
		return dictBytes + product(r.Count(), entryBytes-2*valueBytes)
	case KindSet:
		return dictBytes + product(r.Count(), entryBytes-valueBytes)
	case KindList, KindTuple:
		r.Count()
		return objectBytes
	case KindStruct:
		size := int64(objectBytes)
		for n := r.Count(); n > 0 && r.err == nil; n-- {
			size += valueBytes + int64(len(r.take(r.Count())))
		}
		return size
	}
	return 0
}

// PriceJSON prices what FromJSON is given.
func PriceJSON(data []byte, most int64) int64 {
	price := int64(valueBytes)
	for i := 0; i < len(data) && price <= most; i++ {
		switch data[i] {
		case ',':
			price += valueBytes
		case ':':
			price += entryBytes - valueBytes
		case '[':
			price += objectBytes + valueBytes
		case '{':
			price += dictBytes + valueBytes
		case '"':
			length := jsonStringLength(data[i+1:])
			price, i = price+textBytes(int64(length)), i+1+length
		}
	}
	return price
}

// jsonStringLength returns where a JSON string ends, given what follows its opening quote.
func jsonStringLength(text []byte) int {
	for end := 0; ; end++ {
		next := bytes.IndexByte(text[end:], '"')
		if next < 0 {
			return len(text)
		}
		if end += next; (end-len(bytes.TrimRight(text[:end], `\`)))%2 == 0 {
			return end
		}
	}
}

// Recount takes the garbage out of Memory, and returns the fuel that this would cost. Unlike a census, it ends no program.
func (m *Machine) Recount() (fuel int64) {
	c := m.count()
	pinned := m.weighNotes(c, false)
	m.used = min(m.used, c.bytes)
	m.garbage = m.used - c.bytes - pinned
	return c.fuel
}
