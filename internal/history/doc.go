// Package history reads the journal's past: by lane, by cell and by checkpoint.
package history
