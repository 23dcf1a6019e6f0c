//go:build !linux

package hugepages

import "errors"

func enabled() bool { return false }

func residenceOf(uintptr) residence { return unmapped }

func collapse(uintptr) error { return errors.ErrUnsupported }
