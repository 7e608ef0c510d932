// Apitypes prints TypeScript declarations of the API's JSON, against which
// scripts/check-web checks the web page.
package main

import (
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/reprise-grid/reprise/api/reprisev1"
)

func main() {
	fmt.Println("declare namespace api {")
	protoregistry.GlobalFiles.RangeFilesByPackage("reprise.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Messages().Len() {
			printMessage(file.Messages().Get(i))
		}
		for i := range file.Services().Len() {
			printService(file.Services().Get(i))
		}
		return true
	})
	fmt.Println("}")
}

// printMessage makes every field optional, since JSON leaves out those that are zero.
func printMessage(message protoreflect.MessageDescriptor) {
	fmt.Printf("interface %s {\n", message.Name())
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		fmt.Printf("  %s?: %s;\n", field.JSONName(), fieldType(field))
	}
	fmt.Println("}")
	for i := range message.Messages().Len() {
		if nested := message.Messages().Get(i); !nested.IsMapEntry() {
			printMessage(nested)
		}
	}
}

// printService adds to the interface Methods, which TypeScript merges.
func printService(service protoreflect.ServiceDescriptor) {
	fmt.Println("interface Methods {")
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		fmt.Printf("  \"%s/%s\": [%s, %s];\n", service.Name(), method.Name(), method.Input().Name(), method.Output().Name())
	}
	fmt.Println("}")
}

func fieldType(field protoreflect.FieldDescriptor) string {
	switch {
	case field.IsMap():
		return "{ [key: string]: " + elementType(field.MapValue()) + " }"
	case field.IsList():
		return "(" + elementType(field) + ")[]"
	}
	return elementType(field)
}

func elementType(field protoreflect.FieldDescriptor) string {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return "boolean"
	case protoreflect.Int32Kind, protoreflect.Uint32Kind, protoreflect.DoubleKind, protoreflect.FloatKind:
		return "number"
	case protoreflect.EnumKind:
		names := make([]string, field.Enum().Values().Len())
		for i := range names {
			names[i] = strconv.Quote(string(field.Enum().Values().Get(i).Name()))
		}
		return strings.Join(names, " | ")
	case protoreflect.MessageKind:
		if field.Message().ParentFile().Package() == "reprise.v1" {
			return string(field.Message().Name())
		}
	}
	return "string" // So are 64-bit numbers, bytes, times and durations.
}
