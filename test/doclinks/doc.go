// Package doclinks is a test, and nothing imports it. It checks that every
// relative link in the repository's Markdown files leads to a file that exists,
// and that every anchor names one of that file's headings.
package doclinks
