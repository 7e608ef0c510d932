// Package qasm compiles OpenQASM 2 and 3, as Qiskit, Braket and Quantinuum's tools export them, into a flat
// list of operations that a simulator can run.
//
// [Parse] checks the syntax. [Program.Bind] fills in the inputs, expands gate
// definitions, subroutines and modifiers, unrolls for loops and turns the remaining control
// flow into jumps. Both refuse what they do not support with an [Error] that
// names the line, and both do bounded work on any input. Nothing here reads a
// file: the standard includes are built in.
//
// [Program.List] is Bind for a real device, whose compiler wants gates by name and control flow as it was written.
//
// Where the OpenQASM specification and Qiskit disagree (the global phase of U,
// division in gate arguments), this package follows Qiskit.
package qasm
