// Package pattern runs the regular expressions of queries so that they can be stopped.
//
// One match can take the size of the expression times the length of the text, and Go cannot interrupt it.
// So a match that may be slow reads its text through a reader, which ends with the account's context.
package pattern

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

const (
	// MostExpansion is the instructions that repeats and Unicode classes may add
	// to a query's regular expressions. A short one could otherwise take 128 MiB.
	MostExpansion = 4096
	// quickSteps take a fifth of a second at worst.
	quickSteps = 1 << 23
	// BytesPerChar bounds the memory that compiling takes.
	BytesPerChar = 256
)

// anchored gives an expression the meaning that it has in PromQL.
func anchored(expr string) string { return "^(?s:" + expr + ")$" }

// A Matcher is a label matcher for one goroutine.
type Matcher struct {
	*labels.Matcher
	size      int            // 0 until it is needed
	looks     bool           // it may have a dot that is no newline
	stoppable *regexp.Regexp // likewise
	listed    bool           // Values has been called
	values    []string
}

// Within reports whether matching a value is sure to take no more than so many steps, beside one look at the expression.
func (m *Matcher) Within(steps int, value string) bool {
	// Prometheus's own matcher may look through the whole value for a newline, at each place where a part fits.
	length, withLooks := len(value), len(value)*(1+len(value)/128)
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual || (len(m.Value)+MostExpansion)*withLooks <= steps {
		return true
	}
	if m.size == 0 {
		m.looks = strings.Contains(m.Value, "[") || strings.Contains(m.Value, "(?")
		switch m.size = len(m.Value); {
		case strings.Contains(m.Value, "{"):
			m.size += MostExpansion
		case !strings.ContainsAny(m.Value, "*+?") && strings.Count(m.Value, "(") <= 1:
			// A list of values, as a dashboard sends: only what follows it is tried again and again.
			_, after, _ := strings.Cut(m.Value, ")")
			m.size, m.looks = 1+len(after), false
		}
	}
	if m.looks {
		length = withLooks
	}
	return m.size*length <= steps
}

// Match is Matches, but fails once the account's context has ended.
func (m *Matcher) Match(account *budget.Account, value string) (bool, error) {
	if err := account.Err(); err != nil {
		return false, err
	}
	if m.Within(quickSteps, value) || len(m.Values()) > 0 {
		return m.Matches(value), nil
	}
	if m.stoppable == nil {
		err := account.Reserve(BytesPerChar * int64(max(m.size, len(m.Value))))
		if err == nil {
			m.stoppable, err = regexp.Compile(anchored(m.Value))
		}
		if err != nil {
			return false, err
		}
	}
	matches := m.stoppable.MatchReader(reader{strings.NewReader(value), account})
	return matches == (m.Type == labels.MatchRegexp), account.Err()
}

// A Replacer is the expression of a label_replace.
type Replacer struct {
	*regexp.Regexp
	weight int
}

// NewReplacer fails if the expression is not valid.
func NewReplacer(expr string) (*Replacer, error) {
	re, err := regexp.Compile(anchored(expr))
	if err != nil {
		return nil, err
	}
	// Without groups or repeats, an instruction takes at least half a character.
	weight := (2*len(expr) + 8) * (re.NumSubexp() + 1)
	if strings.Contains(expr, "{") || weight > 1<<12 {
		weight = Weight(expr)
	}
	return &Replacer{re, weight}, nil
}

// Weight returns the instructions of an expression times its groups, or 0 if it is not valid. Each instruction
// may be a thread, and each thread has its own place for every group. So both time and memory go by this.
func Weight(expr string) int {
	re, err := syntax.Parse(anchored(expr), syntax.Perl)
	if err != nil {
		return 0
	}
	groups := re.MaxCap() + 1
	program, err := syntax.Compile(re.Simplify())
	if err != nil {
		return 0
	}
	return len(program.Inst) * groups
}

// Bytes bounds the memory that Find takes.
func (r *Replacer) Bytes() int {
	const queues, groupBytes = 2, 16
	return queues * groupBytes * r.weight
}

// Find is FindStringSubmatchIndex, but fails once the account's context has ended.
func (r *Replacer) Find(account *budget.Account, text string) (match []int, _ error) {
	if r.weight*len(text) <= quickSteps {
		match = r.FindStringSubmatchIndex(text)
	} else {
		match = r.FindReaderSubmatchIndex(reader{strings.NewReader(text), account})
	}
	return match, account.Err()
}

type reader struct {
	text    *strings.Reader
	account *budget.Account
}

func (r reader) ReadRune() (rune, int, error) {
	if r.account.Err() != nil {
		return 0, 0, io.EOF
	}
	return r.text.ReadRune()
}
