package plan

import (
	"fmt"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// The parser recurses and compiles regular expressions before anything can look
// at its tree. So text is measured first, and what passes takes no more than
// TextBytes of memory, on any node, and a little over.
const (
	BytesPerChar = 256
	// bytesPerLevel is for a level of nesting, which may take as little as one character. It covers the
	// parser's own stack and the goroutine's, with the smaller ones that they have outgrown.
	bytesPerLevel = 5 << 10
	// Shallow is the depth that fits in the stacks that a request starts with.
	Shallow = 16

	LongestText = 256 << 10 // a dashboard's variable with several thousand values
	mostTokens  = 10_000
	// mostExpansion is the instructions that repeats and Unicode classes may add
	// to a text's regular expressions. A short one could otherwise take 128 MiB.
	mostExpansion = 4096
)

// TextBytes bounds the memory for parsing a text of so many bytes, and of that Depth.
func TextBytes(length, depth int) int64 {
	return BytesPerChar*int64(min(length, LongestText)) + bytesPerLevel*int64(max(depth-Shallow, 0))
}

// Depth bounds the levels of nesting in a query, without parsing it. It is 0 for one that is too large to parse.
func Depth(text string) int {
	if len(text) > LongestText {
		return 0
	}
	// At worst, all the operators of a group lie above the deepest group in it.
	type group struct{ operators, deepest int }
	open := make([]group, 1, 16)
	leave := func() {
		inner := open[len(open)-1]
		open = open[:len(open)-1]
		outer := &open[len(open)-1]
		outer.deepest = max(outer.deepest, 1+inner.operators+inner.deepest)
	}
	var item parser.Item
	for lexer, tokens := parser.Lex(text), 0; item.Typ != parser.EOF && item.Typ != parser.ERROR; tokens++ {
		if tokens > mostTokens {
			return 0
		}
		lexer.NextItem(&item)
		switch {
		case item.Typ.IsOperator(), item.Typ == parser.LEFT_BRACKET:
			open[len(open)-1].operators++
		case item.Typ == parser.LEFT_PAREN:
			open = append(open, group{})
		case item.Typ == parser.RIGHT_PAREN && len(open) > 1:
			leave()
		}
	}
	for len(open) > 1 {
		leave()
	}
	return open[0].operators + open[0].deepest
}

// A measuredParser refuses text that would be too costly to parse.
type measuredParser struct{ parser.Parser }

func (p measuredParser) ParseExpr(text string) (parser.Expr, error) {
	if err := measure(text); err != nil {
		return nil, err
	}
	return p.Parser.ParseExpr(text)
}

func (p measuredParser) ParseMetricSelectors(texts []string) ([][]*labels.Matcher, error) {
	if err := measure(texts...); err != nil {
		return nil, err
	}
	return p.Parser.ParseMetricSelectors(texts)
}

func measure(texts ...string) error {
	var quoted []string
	length, tokens := 0, 0
	for _, text := range texts {
		if length += len(text); length > LongestText {
			return fmt.Errorf("the text is over %d KiB long: split it into several queries", LongestText>>10)
		}
		var item parser.Item
		for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; tokens++ {
			if lexer.NextItem(&item); item.Typ == parser.STRING && strings.ContainsAny(item.Val, `{\`) {
				s, _ := strutil.Unquote(item.Val) // the parser will report what is wrong
				quoted = append(quoted, s)
			}
			if tokens > mostTokens {
				return fmt.Errorf("the text has over %d tokens: split it into several queries", mostTokens)
			}
		}
	}
	return CheckPatterns(quoted)
}

// CheckPatterns refuses regular expressions that are too costly to compile.
func CheckPatterns(patterns []string) error {
	const classSize = 128 // a Unicode class has hundreds of ranges
	length, added := 0, 0
	for _, pattern := range patterns {
		length += len(pattern)
		added += classSize * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
		if length <= LongestText && added <= mostExpansion && strings.Contains(pattern, "{") {
			if re, err := syntax.Parse(pattern, syntax.Perl); err == nil {
				added += max(instructions(re)-2*len(pattern), 0)
			}
		}
		if length > LongestText || added > mostExpansion {
			return fmt.Errorf("the regular expression %.40q is too large: use fewer or shorter repeats and Unicode classes", pattern)
		}
	}
	return nil
}

// instructions estimates the size of a compiled expression. The syntax allows
// no more than 1,000 repeats, however they nest.
func instructions(re *syntax.Regexp) int {
	n := 1
	if re.Op == syntax.OpLiteral {
		n = len(re.Rune)
	}
	for _, sub := range re.Sub {
		n += instructions(sub)
	}
	if re.Op == syntax.OpRepeat {
		n *= max(re.Min, re.Max, 1)
	}
	return n
}
