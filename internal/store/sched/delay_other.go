//go:build !linux

package sched

// KernelDelay returns nil: only Linux says how long a thread has waited for a core.
func KernelDelay() func() float64 { return nil }
