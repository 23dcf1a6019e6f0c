//go:build !linux

package hugepages

import "errors"

func enabled() bool { return false }

func residenceOf(uintptr) residence { return unmapped }

func collapse(_, _ uintptr) error { return errors.ErrUnsupported }
