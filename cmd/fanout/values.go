package main

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
)

// duration is a flag that takes Prometheus's durations, and Go's.
type duration struct {
	value *time.Duration
	least time.Duration
}

func (d duration) String() string { return model.Duration(*d.value).String() }

func (d duration) Set(text string) error {
	v, err := time.ParseDuration(text)
	if m, promErr := model.ParseDuration(text); promErr == nil {
		v, err = time.Duration(m), nil
	}
	if err != nil || v < d.least {
		return fmt.Errorf("%q is not a duration of %s or more, such as 90s, 2h or 30d", text, model.Duration(d.least))
	}
	*d.value = v
	return nil
}

// count is a flag that takes a whole number.
type count struct {
	value *int
	least int
}

func (c count) String() string { return strconv.Itoa(*c.value) }

func (c count) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil || n < c.least {
		return fmt.Errorf("%q is not a whole number of %d or more", text, c.least)
	}
	*c.value = n
	return nil
}

// amount is a flag that takes a positive number, perhaps with a suffix such as M or MiB.
type amount struct{ value *int64 }

func (a amount) String() string { return strconv.FormatInt(*a.value, 10) }

func (a amount) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n < 1 || n > 1<<55 {
		return fmt.Errorf("%q is not a positive amount, such as 500000, 10M or 4GiB", text)
	}
	*a.value = int64(n)
	return nil
}

// size is a flag that takes bytes, in an amount that a node can work with.
type size int64

func (s *size) String() string {
	if *s%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", *s>>20)
	}
	return strconv.FormatInt(int64(*s), 10)
}

func (s *size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n < 16<<20 || n > math.MaxInt64/2 {
		return fmt.Errorf("%q is not a size of 16MiB or more, such as 256MiB or 4GiB", text)
	}
	*s = size(n)
	return nil
}

// instant is a flag that takes a time.
type instant struct{ value *time.Time }

func (i instant) String() string { return i.value.Format(time.RFC3339Nano) }

func (i instant) Set(text string) (err error) {
	if *i.value, err = time.Parse(time.RFC3339Nano, text); err != nil {
		return fmt.Errorf("%q is not a time such as 2026-01-31T12:00:00Z", text)
	}
	return nil
}

// A list is a flag that may be repeated, and whose values may have commas.
type list struct{ values *[]string }

func (l list) Set(text string) error { *l.values = append(*l.values, text); return nil }
func (l list) IsCumulative() bool    { return true }

// String leaves out passwords in URLs, since the API shows it.
func (l list) String() string {
	return regexp.MustCompile(`://[^/ ]*@`).ReplaceAllString(strings.Join(*l.values, " "), "://")
}
