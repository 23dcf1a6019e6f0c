//go:build !linux

package mapped

func populate([]byte) {}

func PreferHugePages([]byte) {}

func residentPages([]byte) uint64 { return 0 }
