//go:build !linux

package mapped

func populate([]byte) {}

func preferHugePages([]byte) {}

func resident([]byte) bool { return false }
