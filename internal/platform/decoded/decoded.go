// Package decoded tells how much memory an input will take, before it is decoded.
//
// Two bytes can stand for an empty struct of hundreds, so a limit on an input's size does not bound that. A weight counts
// structs, and the slots of lists and maps. It leaves out the bytes of texts, which are no more than the input's own.
package decoded

import (
	"cmp"
	"reflect"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

const (
	// mapEntry is about what a map of texts takes for each, and oneofBox what holds a member of a oneof.
	mapEntry, oneofBox = 64, 24
	wordSlot, textSlot = 8, 24
)

// Shape has the prices of a type, which must not contain itself. It is nil for one that takes no memory beyond its place.
type Shape struct {
	// size is what a struct takes that is made apart from its parent.
	size     int
	named    map[string]*Shape
	numbered []*Shape
	// each is the price of a slot, if this is a list or a map.
	each    int
	element *Shape
	// packable says that each byte of a binary field may be an element.
	packable bool
}

// OfMessage returns the shape of a generated message.
func OfMessage(message protoreflect.MessageDescriptor) *Shape {
	generated, err := protoregistry.GlobalTypes.FindMessageByName(message.FullName())
	if err != nil {
		panic(err)
	}
	s := &Shape{size: int(reflect.TypeOf(generated.Zero().Interface()).Elem().Size()) + oneofBox*message.Oneofs().Len(), named: map[string]*Shape{}}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		shape := ofField(field)
		s.addMember(string(field.Name()), shape)
		s.addMember(field.JSONName(), shape)
		if number := int(field.Number()); shape != nil {
			s.numbered = append(s.numbered, make([]*Shape, max(number+1-len(s.numbered), 0))...)
			s.numbered[number] = shape
		}
	}
	return s
}

func ofField(field protoreflect.FieldDescriptor) *Shape {
	switch kind := field.Kind(); {
	case field.IsMap() && field.MapValue().Message() != nil:
		panic("a map of messages has no price: " + field.FullName())
	case field.IsMap():
		return &Shape{each: mapEntry}
	case field.IsList() && field.Message() != nil:
		return &Shape{each: wordSlot, element: OfMessage(field.Message())}
	case field.IsList() && (kind == protoreflect.StringKind || kind == protoreflect.BytesKind):
		return &Shape{each: textSlot}
	case field.IsList():
		return &Shape{each: wordSlot, packable: true}
	case field.Message() != nil:
		return OfMessage(field.Message())
	}
	return nil
}

// Of returns the shape of a type that encoding/json decodes.
func Of[T any]() *Shape { return ofType(reflect.TypeFor[T]()) }

func ofType(t reflect.Type) *Shape {
	switch t.Kind() {
	case reflect.Pointer:
		s := cmp.Or(ofType(t.Elem()), new(Shape))
		s.size += int(t.Elem().Size())
		return s
	case reflect.Slice:
		return &Shape{each: int(t.Elem().Size()), element: ofType(t.Elem())}
	case reflect.Map:
		return &Shape{each: mapEntry + int(t.Elem().Size()), element: ofType(t.Elem())}
	case reflect.Struct:
		s := &Shape{named: map[string]*Shape{}}
		for _, field := range reflect.VisibleFields(t) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.IsExported() && name != "-" {
				s.addMember(cmp.Or(name, field.Name), ofType(field.Type))
			}
		}
		return s
	default:
		return nil
	}
}
