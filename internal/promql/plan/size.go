package plan

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/fanoutdb/fanout/internal/base/pattern"
)

// The parser recurses and compiles regular expressions before anything can look
// at its tree. So text is measured first, and what passes takes no more than
// TextBytes of memory, on any node, and a little over.
const (
	BytesPerChar = pattern.BytesPerChar
	// bytesPerLevel is for a level of nesting, which may take as little as one character. It covers the
	// parser's own stack and the goroutine's, with the smaller ones that they have outgrown.
	bytesPerLevel = 5 << 10
	// Shallow is the depth that fits in the stacks that a request starts with.
	Shallow = 16

	LongestText = 256 << 10 // a dashboard's variable with several thousand values
	mostTokens  = 10_000
	// mostWalked is the runes that compiling a text's classes may look at one by one. It takes about a second.
	mostWalked = 400 * foldable
	foldable   = 0x1e943 // the last rune that has another case
	// mostCopied is the bytes that listing the values of its expressions, or printing its parts, may copy.
	mostCopied = 1 << 29
	// mostNested bounds the sum of the depths of a text's characters. Parsing that many takes about a second.
	mostNested = 1 << 24
	// spareBytes is what a text's expressions may keep of their classes and lists, beyond BytesPerChar.
	spareBytes = 2 << 20
	valueBytes = 48 // for a value in a list, beside its text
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
			if lexer.NextItem(&item); item.Typ == parser.STRING && mayBeCostly(item.Val) {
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

// mayBeCostly reports false for text that is sure to be quick to compile.
func mayBeCostly(text string) bool {
	return strings.ContainsAny(text, `{\[(`) || len(text) > 128 && strings.ContainsAny(text, "*?")
}

// CheckPatterns refuses regular expressions that are too costly to compile.
func CheckPatterns(patterns []string) error {
	const classSize = 128 // a Unicode class has hundreds of ranges
	var cost compiling
	length, added, nested := 0, 0, 0
	over := func() bool {
		return length > LongestText || added > pattern.MostExpansion || cost.walked > mostWalked || cost.copied > 4*mostCopied ||
			nested > mostNested || cost.kept > BytesPerChar*length+spareBytes
	}
	for _, text := range patterns {
		length += len(text)
		added += classSize * (strings.Count(text, `\p`) + strings.Count(text, `\P`))
		cost.walked += foldedRunes(text)
		nested += nesting(text)
		if !over() && mayBeCostly(text) {
			if re, err := syntax.Parse(text, syntax.Perl|syntax.DotNL); err == nil {
				values, long := cost.addLists(re)
				cost.kept += values * (valueBytes + long)
				instructions := cost.add(re)
				if added += max(instructions-2*len(text), 0); instructions > fewInstructions && !over() {
					cost.addOnePass(re)
				}
			}
		}
		if over() {
			return fmt.Errorf("the regular expression %.40q is too large: use fewer or shorter repeats, groups and classes", text)
		}
	}
	return nil
}

// nesting bounds the sum of the depths of an expression's characters: the parser goes over a group's parts again
// at the end of each group round it. After a quote or a named class it cannot tell what ends a group, so nothing does.
func nesting(text string) (sum int) {
	depth, inClass, unsure := 0, false, false
	for i := 0; i < len(text); i++ {
		switch rest := text[i:]; {
		case rest[0] == '\\':
			unsure = unsure || strings.HasPrefix(rest, `\Q`)
			i++
		case strings.HasPrefix(rest, "[:"): // The parser looks through all the rest for its end.
			depth, unsure = depth+1, true
		case rest[0] == '(' && (unsure || !inClass):
			depth++
		case unsure:
		case inClass:
			inClass = rest[0] != ']'
		case rest[0] == '[':
			if inClass = true; strings.HasPrefix(rest, "[]") || strings.HasPrefix(rest, "[^]") {
				i += strings.IndexByte(rest, ']') // which is a member
			}
		case rest[0] == ')':
			depth = max(depth-1, 0)
		}
		sum += depth
	}
	return sum
}

// foldedRunes bounds the runes that are walked to parse the ranges of an expression that ignores case.
// It has to be known before that is parsed, so it takes every hyphen between brackets for a range.
func foldedRunes(text string) (runes int) {
	const parses = 2
	from, to := strings.IndexByte(text, '['), strings.LastIndexByte(text, ']')
	if from < 0 || to < from || !ignoresCase.MatchString(text) {
		return 0
	}
	for rest, found := text[from:to], true; found; {
		if _, rest, found = strings.Cut(rest, "-"); strings.HasPrefix(rest, `\x{`) {
			runes += foldable
		} else if last, _ := utf8.DecodeRuneInString(rest); rest != "" {
			runes += min(int(last), foldable)
		}
	}
	return parses * runes
}

var ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)

// compiling is what Prometheus does to make a matcher, beyond compiling its expression.
type compiling struct {
	walked int // It prints the expression, and so walks a class such as [^/] to see whether that ignores case.
	copied int // It lists up to 256 values that match, and so copies each of them for each part of a sequence.
	kept   int // bytes: see addLists and addOnePass
}

// addLists counts the values that Prometheus keeps for each part that matches only a few. It returns
// how many re has, or 0 if they are not listed, and how long they may be.
func (c *compiling) addLists(re *syntax.Regexp) (values, length int) {
	const mostValues = 256
	switch re.Op {
	case syntax.OpLiteral, syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		return 1, len(string(re.Rune))
	case syntax.OpCharClass:
		for i := 0; i < len(re.Rune); i += 2 {
			values += int(re.Rune[i+1]-re.Rune[i]) + 1
		}
		length = utf8.UTFMax
	case syntax.OpConcat, syntax.OpCapture:
		values = 1
	}
	listed, apart := true, 0
	for _, sub := range re.Sub {
		n, long := c.addLists(sub)
		if listed = listed && n > 0; re.Op == syntax.OpAlternate {
			values, length, apart = values+n, max(length, long), apart+n*(valueBytes+long)
		} else {
			values, length = min(values*max(n, 1), mostValues+1), length+long
		}
	}
	switch {
	case listed && values <= mostValues:
		return values, length // Whatever cannot list them in turn keeps them.
	case re.Op == syntax.OpConcat && values <= mostValues: // those between two wildcards
		c.kept += values * (valueBytes + length)
	default:
		c.kept += apart
	}
	return 0, 0
}

// fewInstructions can each keep a copy of all the classes of their text, within BytesPerChar.
const fewInstructions = 16

// addOnePass counts what Go does with a short program. Each instruction keeps the ranges of the runes that
// may come next, and those that read no rune merge them anew for each one that leads to them.
func (c *compiling) addOnePass(re *syntax.Regexp) {
	const short, rangeBytes = 2 * 1000, 12 // Prometheus may shorten it.
	program, err := syntax.Compile(re.Simplify())
	if err != nil || len(program.Inst) > short {
		return
	}
	var merging, leading, ranges int
	classes, distinct := map[*rune]bool{}, map[rune]bool{}
	for _, inst := range program.Inst {
		if len(inst.Rune) == 0 {
			merging++
			continue
		}
		if ranges += (len(inst.Rune) + 1) / 2; len(program.Inst[inst.Out].Rune) == 0 {
			leading++
		}
		for i := 0; i < len(inst.Rune) && !classes[&inst.Rune[0]]; i += 2 {
			distinct[inst.Rune[i]] = true
		}
		classes[&inst.Rune[0]] = true
	}
	c.kept += rangeBytes * (ranges + merging*len(distinct))
	c.copied += rangeBytes / 3 * leading * merging * len(distinct)
}

// add counts an expression, and returns about how many instructions it has. The syntax allows
// no more than 1,000 repeats, however they nest.
func (c *compiling) add(re *syntax.Regexp) (instructions int) {
	instructions = 1
	listed := 0
	for _, sub := range re.Sub {
		instructions += c.add(sub)
		if sub.Op == syntax.OpLiteral || sub.Op == syntax.OpCharClass || sub.Op == syntax.OpCapture || sub.Op == syntax.OpAlternate {
			listed++
		}
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune)
	case syntax.OpRepeat:
		return instructions * max(re.Min, re.Max, 1)
	case syntax.OpCharClass:
		for i := 0; i < len(re.Rune); i += 2 {
			c.walked += max(min(int(re.Rune[i+1]), foldable)-int(re.Rune[i]), 0)
		}
	case syntax.OpConcat:
		const few, values = 16, 256
		if listed > few {
			c.copied += values * listed * instructions
		}
	}
	return instructions
}

// mostWeight bounds the pattern.Weight of a label_replace. It then takes 32 MiB to run.
const mostWeight = 1 << 20

// checkCost refuses a parsed query that would take too long to plan, or too much memory to match a label.
// Neither can be stopped once it has begun.
func checkCost(expr parser.Expr) error {
	var cost planning
	if whole := cost.add(expr); cost.copied+whole.copied > mostCopied {
		return errors.New("expression is nested too deeply for its length: split it into several queries")
	}
	for _, text := range cost.replacers {
		if pattern.Weight(text) > mostWeight {
			return fmt.Errorf("the regular expression %.40q has too many groups for its length: write (?:...) for those that the replacement does not use", text)
		}
	}
	return nil
}

// planning is the cost of a query's keys and names. Whatever the shards evaluate apart is printed apart,
// and Prometheus's printer copies the text of an operand once for each level above it.
type planning struct {
	copied    int
	replacers []string // the expressions of label_replace, but for short ones
}

// A printed is what it takes to print an expression.
type printed struct {
	length, copied int
	onShards       bool // it may be placed there
}

func (c *planning) add(node parser.Node) (p printed) {
	const quoting = 16 // takes as long as so many copies
	switch e := node.(type) {
	case *parser.VectorSelector, *parser.StringLiteral, *parser.NumberLiteral:
		_, p.onShards = e.(*parser.VectorSelector)
		p.length = len(e.String())
	case interface{ ShortString() string }:
		p.length = len(e.ShortString()) + 2
	}
	p.copied = quoting * p.length
	var apart parser.Node // an operand that leaves the shards, if it is placed there
	switch e := node.(type) {
	case *parser.AggregateExpr:
		apart = e.Expr
	case *parser.BinaryExpr:
		if m := e.VectorMatching; m != nil && m.Card == parser.CardOneToMany {
			apart = e.LHS
		} else if m != nil {
			apart = e.RHS
		}
	case *parser.Call:
		if class := classes[e.Func.Name]; class == single || class == absence {
			apart = e.Args[0]
		} else if e.Func.Name == "label_replace" {
			if text, _ := unwrap(e.Args[4]); len(stringOf(text)) > 256 {
				c.replacers = append(c.replacers, stringOf(text))
			}
		}
	}
	for child := range parser.ChildrenIter(node) {
		operand := c.add(child)
		p.length, p.copied = p.length+operand.length, p.copied+operand.copied
		if child == apart && operand.onShards {
			c.copied += operand.copied
		}
		e, aggregates := node.(*parser.AggregateExpr)
		if child != apart || aggregates && (e.Without || e.Op == parser.LIMIT_RATIO) {
			p.onShards = p.onShards || operand.onShards
		}
	}
	p.copied += p.length
	return p
}
