package typed

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/util/strutil"
)

const (
	quoted    = `"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`
	plainName = `[\pL_][\pL\pN_./-]*`
)

var (
	labelName = regexp.MustCompile(`^(?:` + quoted + `|` + plainName + `)$`)
	labelPair = regexp.MustCompile(`^\s*(` + quoted + `|` + plainName + `)\s*=\s*(` + quoted + `|[^~=,;{}"'“”‘’\s][^=,;{}"“”]*?)\s*(?:,|$)`)
)

// unquote takes off PromQL's quotes, if text has them.
func unquote(text string) (plain string, err error) {
	plain = text
	if text[0] == '"' || text[0] == '\'' {
		plain, err = strutil.Unquote(text)
	}
	if err != nil || plain == "" || !utf8.ValidString(plain) {
		return "", fmt.Errorf("%s is empty, or is not a valid string", text)
	}
	return plain, nil
}

// LabelName reads the name of one label. A name with unusual characters needs quotes, as in PromQL.
func LabelName(text string) (string, error) {
	trimmed := strings.TrimSpace(text)
	if !labelName.MatchString(trimmed) {
		return "", fmt.Errorf("%q is not the name of one label, such as cluster", text)
	}
	name, err := unquote(trimmed)
	if name == model.MetricNameLabel {
		return "", fmt.Errorf("%s is a metric's name, and cannot be used as a label here", name)
	}
	return name, err
}

// Labels adds to into the labels of text: NAME=VALUE, or several with commas between
// them. Values may be in quotes, and the whole in braces, as Prometheus and Thanos write them.
func Labels(text string, into map[string]string) error {
	rest := strings.TrimSpace(text)
	if strings.HasPrefix(rest, "{") && strings.HasSuffix(rest, "}") {
		rest = rest[1 : len(rest)-1]
	}
	for {
		pair := labelPair.FindStringSubmatch(rest)
		if pair == nil {
			return fmt.Errorf(`%q is not NAME=VALUE, or a list such as cluster=eu1,env=prod: a value cannot be empty, and needs quotes if it has any of =,;{}"`, text)
		}
		name, err := LabelName(pair[1])
		if err != nil {
			return err
		}
		value, err := unquote(pair[2])
		if err != nil {
			return fmt.Errorf("the value of %s: %w", name, err)
		}
		if other, given := into[name]; given && other != value {
			return fmt.Errorf("the label %s is given as both %q and %q", name, other, value)
		}
		into[name] = value
		if rest = strings.TrimSpace(rest[len(pair[0]):]); rest == "" {
			return nil
		}
	}
}

// List makes a parser of one or more values, with commas or spaces between them, from the parser of one.
func List[T any](parse func(string) (T, error)) func(string) ([]T, error) {
	return func(text string) (values []T, err error) {
		for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
			value, err := parse(item)
			if err != nil {
				return nil, err
			}
			values = append(values, value)
		}
		if len(values) == 0 {
			return nil, errors.New("it is empty")
		}
		return values, nil
	}
}
