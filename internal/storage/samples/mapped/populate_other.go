//go:build !linux

package mapped

func populate([]byte) {}

func readHugePage(string, int64) {}
