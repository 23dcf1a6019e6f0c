package main

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

// This file adapts the parsers of package typed to flags. Each String is a form that Set takes.

// duration is a flag that takes Prometheus's durations, and Go's.
type duration struct {
	value *time.Duration
	least time.Duration
}

func (d duration) String() string { return model.Duration(*d.value).String() }

func (d duration) Set(text string) (err error) {
	*d.value, err = typed.Duration(text, d.least)
	return err
}

// count is a flag that takes a whole number.
type count struct {
	value *int
	least int
}

func (c count) String() string { return strconv.Itoa(*c.value) }

func (c count) Set(text string) error {
	n, err := typed.CountBetween(text, int64(c.least), math.MaxInt32)
	*c.value = int(n)
	return err
}

func positiveCount(text string) (int64, error) { return typed.CountBetween(text, 1, math.MaxInt64) }

// amount is a flag that takes a positive number of bytes.
type amount struct{ value *int64 }

func (a amount) String() string { return strconv.FormatInt(*a.value, 10) }

func (a amount) Set(text string) (err error) {
	*a.value, err = typed.Size(text, 1)
	return err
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
	n, err := typed.Size(text, 16<<20)
	*s = size(n)
	return err
}

// parsed makes a flag of any parser, such as typed.Path.
func parsed[T any](value *T, parse func(string) (T, error)) parsedValue[T] {
	return parsedValue[T]{value, parse}
}

// optional is parsed for a flag that templates may leave empty, which then means that it is not set.
func optional[T any](value *T, parse func(string) (T, error)) parsedValue[T] {
	return parsed(value, func(text string) (none T, err error) {
		if text == "" {
			return none, nil
		}
		return parse(text)
	})
}

// localPath makes a flag take the name of a file or a folder.
func localPath(flag *kingpin.FlagClause) *string {
	name := new(string)
	flag.SetValue(parsed(name, typed.Path))
	return name
}

type parsedValue[T any] struct {
	value *T
	parse func(string) (T, error)
}

func (p parsedValue[T]) Set(text string) (err error) {
	*p.value, err = p.parse(text)
	return err
}

func (p parsedValue[T]) String() string {
	if v := reflect.ValueOf(*p.value); v.Kind() == reflect.Pointer && v.IsNil() {
		return ""
	}
	return fmt.Sprint(*p.value)
}

// list makes a flag that may be repeated, and each time gives one or more values. A value counts once.
func list[T comparable](values *[]T, parse func(string) ([]T, error)) listValue[T] {
	return listValue[T]{values, parse}
}

// single makes a parser of one value fit list.
func single[T any](parse func(string) (T, error)) func(string) ([]T, error) {
	return func(text string) ([]T, error) {
		value, err := parse(text)
		return []T{value}, err
	}
}

type listValue[T comparable] struct {
	values *[]T
	parse  func(string) ([]T, error)
}

func (listValue[T]) IsCumulative() bool { return true }

func (l listValue[T]) Set(text string) error {
	values, err := l.parse(text)
	if err != nil {
		return err
	}
	for _, value := range values {
		if !slices.Contains(*l.values, value) {
			*l.values = append(*l.values, value)
		}
	}
	return nil
}

func (l listValue[T]) texts() (texts []string) {
	for _, value := range *l.values {
		texts = append(texts, fmt.Sprint(value))
	}
	return texts
}

// String leaves out passwords in URLs, since the API shows it.
func (l listValue[T]) String() string {
	return regexp.MustCompile(`://[^/ ]*@`).ReplaceAllString(strings.Join(l.texts(), " "), "://")
}

// each is a flag that may be repeated, and hands each text to a function.
type each func(text string) error

func (e each) Set(text string) error { return e(text) }
func (each) String() string          { return "" }
func (each) IsCumulative() bool      { return true }
