//go:build !linux

package cpu

// lowerPriority does nothing where threads have no priority of their own.
func lowerPriority() {}
