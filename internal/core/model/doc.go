// Package model holds the nouns that every part of Reprise shares: ids, the
// inputs that lanes store, and the bytes that are hashed. It is pure.
package model

// Semantics is the latest version of the rules by which the grid, cells and programs
// decide. Seals record the version in force.
const Semantics = 7
