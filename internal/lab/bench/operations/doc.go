// Package operations times what researchers and operators wait for, on a real
// cluster in one process. It holds only benchmarks; see docs/performance.md.
package operations
