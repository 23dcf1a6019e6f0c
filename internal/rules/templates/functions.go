package templates

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	texttemplate "text/template"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
)

// searchers replaces the functions that take a regular expression, by ones that have it admitted, and end with the account's context.
func searchers(account *budget.Account, check func(size int) error, admit func(expr string) error) map[string]any {
	return map[string]any{
		"match": func(expr, text string) (bool, error) {
			if err := admit(expr); err != nil {
				return false, err
			}
			re, err := regexp.Compile(expr)
			if err != nil {
				return false, err
			}
			matches, err := (&pattern.Searcher{Regexp: re}).Match(account, text)
			return matches, cmp.Or(check(0), err)
		},
		"reReplaceAll": func(expr, replacement, text string) (string, error) {
			if err := admit(expr); err != nil {
				return "", err
			}
			s, copied, references := pattern.Searcher{Regexp: regexp.MustCompile(expr)}, 0, strings.Count(replacement, "$")
			var made []byte
			err := s.Each(account, text, func(match []int) error {
				if err := check(references * (match[1] - match[0]) / 8); err != nil { // Few come near the most.
					return err
				}
				made, copied = s.ExpandString(append(made, text[copied:match[0]]...), replacement, text, match), match[1]
				return check(len(made))
			})
			return string(made) + text[copied:], cmp.Or(check(0), err)
		},
	}
}

// printers replaces the functions that take any number of values, by ones that first check how long those are in print.
func printers(check func(size int) error) map[string]any {
	guard := func(format string, values []any, print func(...any) string) (string, error) {
		if err := check(mostPrinted(format, values) / 8); err != nil { // Few come near the most.
			return "", err
		}
		text := print(values...)
		return text, check(len(text))
	}
	all := map[string]any{"printf": func(format string, values ...any) (string, error) {
		return guard(format, values, func(values ...any) string { return fmt.Sprintf(format, values...) })
	}}
	for name, print := range map[string]func(...any) string{
		"print": fmt.Sprint, "println": fmt.Sprintln, "html": texttemplate.HTMLEscaper, "js": texttemplate.JSEscaper, "urlquery": texttemplate.URLQueryEscaper,
	} {
		all[name] = func(values ...any) (string, error) { return guard("", values, print) }
	}
	all["args"] = func(values ...any) (map[string]any, error) { // A map of maps can double in print without growing.
		named := map[string]any{}
		for i, value := range values {
			named[fmt.Sprint("arg", i)] = value
		}
		return named, check(mostPrinted("", values) / 8)
	}
	return all
}

var verbPattern, widthPattern = regexp.MustCompile(`%[^a-zA-Z%]*`), regexp.MustCompile(`\d+|\*`)

// mostPrinted bounds the length of some values in a format, but for escapes. It stops counting far beyond longestText.
func mostPrinted(format string, values []any) int {
	const widest, enough = 10_000_000, 16 * longestText // Package fmt takes no greater width.
	most, longest, elements, star := len(format), 0, 1, 0
	for _, value := range values {
		text, plain := value.(string)
		if !plain {
			text = fmt.Sprint(value)
			elements = max(elements, 1+strings.Count(text, " ")+strings.Count(text, ":")) // A width applies to each of a list or a map.
			if n, err := strconv.Atoi(strings.TrimPrefix(text, "-")); err == nil {
				star = max(star, min(n, widest))
			}
		}
		if most, longest = most+len(text), max(longest, len(text)); most > enough {
			return most
		}
	}
	for _, verb := range verbPattern.FindAllString(format, -1) {
		if strings.Contains(verb, "[") { // It may repeat a value.
			most += longest
		}
		for _, width := range widthPattern.FindAllString(verb, -1) {
			n, err := strconv.Atoi(width)
			if err != nil {
				n = star
			}
			if most += min(n, widest) * elements; most > enough {
				return most
			}
		}
	}
	return most
}
