//go:build !linux

package mapped

func populate([]byte) {}

func resident([]byte) bool { return false }
