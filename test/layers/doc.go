// Package layers is a test, and nothing imports it. It says which of the
// folders in internal may import which.
package layers
