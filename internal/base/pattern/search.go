package pattern

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

// A Searcher finds an expression anywhere in a text, as templates do.
type Searcher struct {
	*regexp.Regexp
	later *regexp.Regexp // first takes the byte before the place where a search resumes, which \b and ^ must see
}

// SearchBytes bounds the memory that a Searcher of an expression takes.
func SearchBytes(expr string) int {
	weight := max(Weight(expr), Weight(expr+`\E`)) // It may end within a \Q.
	return 2 * (BytesPerChar*len(expr) + (&Replacer{weight: weight}).Bytes())
}

// Each visits the matches that ReplaceAllString replaces, but fails once the account's context has ended.
func (s *Searcher) Each(account *budget.Account, text string, visit func(match []int) error) error {
	for from, lastEnd := 0, -1; from <= len(text); {
		match, err := s.find(account, text, from)
		if err != nil || match == nil {
			return err
		}
		if match[1] > lastEnd { // An empty match does not count just after another.
			if err := visit(match); err != nil {
				return err
			}
		}
		_, width := utf8.DecodeRuneInString(text[from:])
		from, lastEnd = max(from+max(width, 1), match[1]), match[1]
	}
	return nil
}

// Match is MatchString, but fails once the account's context has ended.
func (s *Searcher) Match(account *budget.Account, text string) (bool, error) {
	return s.MatchReader(reader{strings.NewReader(text), account}), account.Err()
}

func (s *Searcher) find(account *budget.Account, text string, from int) (_ []int, err error) {
	if from == 0 {
		return s.FindReaderSubmatchIndex(reader{strings.NewReader(text), account}), account.Err()
	}
	if s.later == nil {
		if s.later, err = regexp.Compile("(?s:.)(" + s.String() + ")"); err != nil {
			s.later, err = regexp.Compile("(?s:.)(" + s.String() + `\E)`)
		}
		if err != nil {
			return nil, err
		}
	}
	match := s.later.FindReaderSubmatchIndex(reader{strings.NewReader(text[from-1:]), account})
	if match == nil {
		return nil, account.Err()
	}
	for i, at := range match {
		if at >= 0 {
			match[i] += from - 1
		}
	}
	return match[2:], account.Err()
}
