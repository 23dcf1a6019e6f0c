// Package typed reads the values that people type: amounts, times, URLs,
// addresses, places and labels.
//
// Each kind has one parser, which every flag and setting uses. A value either
// means what its author meant, or is refused with the cause and a form that
// works. Text that has two readings is refused. Space around a value is ignored,
// and no error repeats a password.
package typed

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Count reads a whole number that is not negative, such as 3000000, 3,000,000, 3e6 or 3M.
func Count(text string) (int64, error) {
	n, err := amount(text, func(unit string) bool { return len(unit) <= 1 && strings.Contains("kmgt", strings.ToLower(unit)) })
	if err != nil {
		return 0, fmt.Errorf("%q is not a whole number such as 500000, 500,000 or 1.5M: %w", text, err)
	}
	return n, nil
}

// CountBetween is Count for a number from least to most.
func CountBetween(text string, least, most int64) (int64, error) {
	n, err := Count(text)
	switch {
	case err != nil:
		return 0, err
	case n < least:
		return 0, fmt.Errorf("%q is not a whole number of %d or more", text, least)
	case n > most:
		return 0, fmt.Errorf("%q is not a whole number from %d to %d", text, least, most)
	}
	return n, nil
}

// Size reads a number of bytes that is at least least. MB and M are powers of 1,000, and MiB and Mi of 1,024.
func Size(text string, least int64) (int64, error) {
	n, err := amount(text, func(string) bool { return true })
	switch {
	case err != nil:
		return 0, fmt.Errorf("%q is not a size such as 256MiB or 1.5GiB: %w", text, err)
	case n < least:
		return 0, fmt.Errorf("%q is not a size of %s or more, such as 256MiB or 4GiB", text, strings.ReplaceAll(humanize.IBytes(uint64(least)), " ", ""))
	}
	return n, nil
}

// largestAmount leaves room to add and multiply amounts in an int64.
const largestAmount = 1 << 55

var (
	numberAndUnit = regexp.MustCompile(`^\+?([0-9.][0-9.,_]*)([eE]\+?[0-9]{1,2})? ?([a-zA-Z]*)$`)
	inThousands   = regexp.MustCompile(`^[1-9][0-9]{0,2}([,_][0-9]{3})+$`)
)

// amount checks the number itself, and asks humanize only for the unit: humanize drops every comma, and rounds.
func amount(text string, allows func(unit string) bool) (int64, error) {
	text = strings.TrimSpace(text)
	parts := numberAndUnit.FindStringSubmatch(text)
	switch {
	case strings.HasPrefix(text, "-"):
		return 0, errors.New("it is negative")
	case parts == nil:
		return 0, errors.New("it must be one number, with at most one unit")
	}
	digits, exponent, unit := parts[1], parts[2], parts[3]
	scale, err := humanize.ParseBytes("1" + unit)
	if err != nil || !allows(unit) {
		return 0, fmt.Errorf("%q is not one of its units", unit)
	}
	scaled := scale > 1 || exponent != ""
	if strings.ContainsAny(digits, ",_") && (scaled || !inThousands.MatchString(digits)) {
		return 0, errors.New("a comma may only separate thousands, in a number without a unit; write a fraction with a point")
	}
	// Programs write a whole float as 3.0, but 3.000 may be three thousand.
	if whole := strings.TrimSuffix(digits, ".0"); !scaled && (whole == "" || strings.Contains(whole, ".")) {
		return 0, errors.New("a point marks a fraction, which needs a unit")
	}
	n, ok := new(big.Rat).SetString(strings.NewReplacer(",", "", "_", "").Replace(digits) + exponent)
	switch {
	case !ok:
		return 0, errors.New("a number has digits, and at most one point")
	case n.Mul(n, new(big.Rat).SetUint64(scale)).Cmp(big.NewRat(largestAmount, 1)) > 0:
		return 0, errors.New("it is too large")
	}
	return new(big.Int).Quo(n.Num(), n.Denom()).Int64(), nil
}

// ID reads the number of a shard or a query. It is decimal even with a leading zero.
func ID(text string) (uint64, error) {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a number of plain digits", text)
	}
	return n, nil
}
