// Package operations times what researchers and operators wait for, on a real
// cluster in one process. It holds only benchmarks; see docs/performance-operations.md.
package operations
