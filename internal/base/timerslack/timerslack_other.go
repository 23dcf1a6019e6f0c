//go:build !linux

package timerslack

// Raise does nothing, since only Linux has timer slack.
func Raise() {}
