// Package vm runs Starlark programs deterministically, within fuel and memory
// limits, and can save them at any instruction. It borrows only the parser and
// the resolver of go.starlark.net. docs/language.md describes the language.
//
// # Life of a machine
//
//	host := vm.NewHost(vm.HostFunc{Name: "recv", Params: "timeout?", Fn: recv})
//	program, err := vm.Compile(inForce, "job.star", source, host.Names())
//	m, err := vm.NewMachine(program, vm.Config{Host: host, Roots: roots})
//	top := m.StartTopLevel(seed)
//	result := m.Run(top, fuel) // repeat until Done, which freezes the globals
//	t, err := m.Start(seed, m.Global("main"))
//	result = m.Run(t, fuel) // Done, Blocked, Paused or Failed
//	m.Resume(t, answer)     // after Blocked; then Run again
//
// A Program and a Host are immutable and may be shared by many goroutines. A
// Machine, its threads and its values belong to one goroutine at a time.
//
// # Versions
//
// Bytecode names the rules that it was compiled under. Its language, library and
// prices stay those for as long as it runs, whatever comes into force meanwhile.
//
// # Duties of the host
//
// Memory use and saved bytes depend on which values are the same object, so
// a host that wants a restored machine to match the original must:
//
//  1. Never give one machine's values to another. Use AppendValue and
//     DecodeValue. None, booleans, numbers, and strings and bytes of up to
//     64 bytes have no identity, and may be shared and cached freely.
//  2. Report every thread and value that it keeps from Config.Roots.
//  3. Save exactly those through one Encoder, in a deterministic order.
//  4. Copy whatever passes from one thread to another, with Pack or Copy, and
//     start no second thread before the globals are frozen.
//  5. Make the same calls on every copy: the methods of Machine charge fuel
//     and memory. Observers use only Value's accessors, Value.String,
//     Thread.Stack and Encoder, which charge nothing.
//
// # Reuse of memory
//
// The VM frees the arrays and structs that it can prove dead (see reuse.go). A
// host takes part through HostFunc.Borrows, Call.Pack and ResumeWithStruct.
//
// # Speed
//
// The inner loop runs a second form of the bytecode (see quicken.go), which is
// never saved. It charges exactly what the general cases would. Warm lets a host use the processor better, and changes no result.
//
// # Errors
//
// Inside the package a program's error unwinds to the exported entry point as
// a panic of type *Error, as in text/template. It never leaves the package,
// and never crosses a host function.
package vm
