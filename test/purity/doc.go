// Package purity is a test, and nothing imports it. It keeps whatever could make
// two runs of one journal differ out of the state machines and out of every
// package of this module that they import.
//
// The source is checked by type, so a renamed import or a named map type hides
// nothing. Other modules and the standard library are forbidden unless listed.
// Fused arithmetic is found in the compiler's own output, since it can span
// statements and inlined calls.
package purity
