package rules

import "google.golang.org/protobuf/encoding/protowire"

// A release skips the fields that it does not know, but may have journaled them. A later one that knows
// them must skip them too under that release's rules, and without reading them: they can hold anything.

// schema gives, by the full name of each message, its fields and the messages that they hold.
type schema map[string]map[protowire.Number]string

// schemas are those of the releases, by version from 1.
var schemas = [...]schema{schema1, schema2, schema3, schema4, schema5, schema6}

// Knows reports whether the release of these rules had a field in a message of the grid's inputs.
func (s Set) Knows(message string, field protowire.Number) bool {
	if int(s.sinceFirst) >= len(schemas) {
		return true
	}
	_, known := schemas[s.sinceFirst][message][field]
	return known
}

// KnownFields returns an encoded message of the grid's inputs without the fields that the release of these rules
// lacked. It may return the bytes that it was given, which it does if they are malformed.
func (s Set) KnownFields(message string, encoded []byte) []byte {
	if int(s.sinceFirst) >= len(schemas) {
		return encoded
	}
	return schemas[s.sinceFirst].known(message, encoded)
}

func (s schema) known(message string, encoded []byte) []byte {
	fields, kept, copied := s[message], []byte(nil), 0
	for at := 0; at < len(encoded); {
		number, kind, size := protowire.ConsumeField(encoded[at:])
		if size < 0 || !number.IsValid() {
			return encoded
		}
		switch holds, known := fields[number]; {
		case !known:
			kept, copied = append(kept, encoded[copied:at]...), at+size
		case holds != "" && kind == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(encoded[at:])
			inner, _ := protowire.ConsumeBytes(encoded[at+tagSize:])
			if less := s.known(holds, inner); len(less) < len(inner) {
				kept, copied = protowire.AppendBytes(append(kept, encoded[copied:at+tagSize]...), less), at+size
			}
		}
		at += size
	}
	if copied == 0 {
		return encoded
	}
	return append(kept, encoded[copied:]...)
}
