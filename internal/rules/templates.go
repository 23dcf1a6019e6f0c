package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	texttemplate "text/template"
	"text/template/parse"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	promtemplate "github.com/prometheus/prometheus/template"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

const (
	// longestText bounds what one template may make, on the way or in the end.
	longestText = 1 << 20
	// deepestTemplate bounds how often templates call each other in turn.
	deepestTemplate = 200
	// stackPerLevel is for a level of a template's syntax, with the smaller stacks that have been outgrown.
	stackPerLevel = 1 << 10
	// fewCommands is how many a template may have and not be metered. Each may make longestText.
	fewCommands = 12
	// textShare is the part of a node's pool, one in so many, that the templates of one rule may make in an evaluation.
	textShare = 16
	// A rule's annotations may take one interval, within these bounds, since its alerts wait for them.
	leastTemplateTime, mostTemplateTime = 10 * time.Second, 30 * time.Second

	// prelude has the variables that Prometheus gives each template.
	prelude = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
	// meter is the function that is told of all that a template with a loop makes.
	meter = "__meter"
)

// A template is a label or an annotation of an alerting rule.
type template struct {
	name, text string
	plain      bool // it has no action, and so is its own result
	queries    bool
	nesting    int // of its syntax
}

func templatesOf(texts labels.Labels) (all []template) {
	texts.Range(func(l labels.Label) {
		t := template{name: l.Name, text: l.Value, plain: !strings.Contains(l.Value, "{{")}
		if !t.plain {
			t.compile()
		}
		all = append(all, t)
	})
	return all
}

// compile finds out whether a template queries. The library cannot stop one that loops, builds up a variable, passes values to a method, or has many commands.
// So such a one is rewritten to pass each text and value through meter, which can. Any other keeps the positions in its errors.
func (t *template) compile() {
	t.text = prelude + t.text
	main, trees := &parse.Tree{Mode: parse.SkipFuncCheck}, map[string]*parse.Tree{}
	if _, err := main.Parse(t.text, "", "", trees); err != nil {
		return // The library will say so.
	}
	loops, variables := len(trees) > 1, 0
	commands, level, methods := 0, 0, false
	call := func(text string) *parse.CommandNode { // It is only printed.
		return &parse.CommandNode{Args: []parse.Node{parse.NewIdentifier(text)}}
	}
	var rewrite func(parse.Node)
	rewrite = func(node parse.Node) {
		level++
		defer func() { t.nesting, level = max(t.nesting, level), level-1 }()
		switch n := node.(type) {
		case *parse.ListNode:
			if n != nil {
				n.Nodes = slices.Insert(n.Nodes, 0, parse.Node(&parse.TextNode{})) // so that even an empty loop is metered
				for _, child := range n.Nodes {
					rewrite(child)
				}
			}
		case *parse.TextNode:
			n.Text = fmt.Appendf(nil, "{{%sPrinted %s}}", meter, strconv.Quote(string(n.Text)))
		case *parse.ActionNode:
			if rewrite(n.Pipe); len(n.Pipe.Decl) == 0 {
				n.Pipe.Cmds = append(n.Pipe.Cmds, call(meter+"Printed"))
			}
		case *parse.PipeNode:
			if n != nil {
				variables += len(n.Decl)
				var metered []*parse.CommandNode
				for i, command := range n.Cmds {
					for _, argument := range command.Args {
						rewrite(argument)
					}
					methods = methods || command.Args[0].Type() != parse.NodeIdentifier && (i > 0 || len(command.Args) > 1)
					commands++
					metered = append(metered, command, call(fmt.Sprint(meter, " ", commands)))
				}
				n.Cmds = metered
			}
		case *parse.ChainNode:
			rewrite(n.Node)
		case *parse.IdentifierNode:
			t.queries = t.queries || n.Ident == "query"
		case *parse.TemplateNode:
			loops = true
			rewrite(n.Pipe)
		case *parse.IfNode:
			rewrite(&n.BranchNode)
		case *parse.WithNode:
			rewrite(&n.BranchNode)
		case *parse.RangeNode:
			loops = true
			rewrite(&n.BranchNode)
		case *parse.BranchNode:
			rewrite(n.Pipe)
			rewrite(n.List)
			rewrite(n.ElseList)
		}
	}
	var text strings.Builder
	for name, tree := range trees {
		rewrite(tree.Root)
		if body := fmt.Sprintf("{{%sDepth 1}}%s{{%[1]sDepth -1}}", meter, tree.Root); tree == main {
			text.WriteString(body)
		} else {
			fmt.Fprintf(&text, "{{define %q}}%s{{end}}", name, body)
		}
	}
	if given := strings.Count(prelude, ":="); loops || methods || variables > given || commands > given+fewCommands {
		t.text = text.String()
	}
}

// An expander expands the templates of one rule, for one evaluation.
type expander struct {
	evaluation *evaluation
	rule       *rule
	room       int64 // for more text
	warned     bool

	// Alerts often ask the same, so the last answer is kept. No other is.
	asked   string
	askedAt time.Time
	answer  promql.Vector
	account *budget.Account
}

func (e *evaluation) expander(r *rule) *expander {
	return &expander{evaluation: e, rule: r, room: e.group.ruler.config.Pool.Size() / textShare}
}

func (x *expander) close() {
	if x.account != nil {
		x.account.Close()
	}
	x.asked, x.answer, x.account = "", nil, nil
}

// expand returns a template's text for a sample, or else that of its error, as Prometheus does. cut is set if
// Prometheus would have had no error: the template has met one of our bounds, or the cluster was out of reach.
func (x *expander) expand(ctx context.Context, t template, sample promql.Sample, at time.Time) (text string, cut error) {
	if t.plain {
		return t.text, nil
	}
	config := &x.evaluation.group.ruler.config
	var printed, depth int
	check := func(size int) error {
		switch {
		case cut != nil:
		case ctx.Err() != nil:
			cut = errors.New("the rule's templates take too long: simplify them")
		case size > longestText:
			cut = fmt.Errorf("the template makes over %s of text: shorten it", humanize.IBytes(longestText))
		case int64(size) > x.room:
			cut = fmt.Errorf("the rule's templates make over %s of text: shorten them, or raise --memory-limit", humanize.IBytes(uint64(config.Pool.Size()/textShare)))
		}
		return cut
	}
	held := holdings{account: config.Pool.Open().Until(ctx)}
	defer held.account.Close()
	hold := func(site, size int) error {
		if err := held.note(site, size); check(0) == nil && err != nil {
			cut = fmt.Errorf("the template holds too many values at once: %w", err)
		}
		return cut
	}
	// What the library makes of a query's result is garbage once the template has ended. Its memory is held until then.
	var earlier []*budget.Account
	defer func() {
		for _, account := range earlier {
			account.Close()
		}
	}()
	query := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		if x.account != nil && x.asked == text && x.askedAt.Equal(at) {
			return x.answer, nil
		}
		if x.account != nil && len(earlier) < 2 { // enough for one query within the loop over another
			earlier, x.account = append(earlier, x.account), nil
		}
		x.close()
		answer, account, err := x.evaluation.query(ctx, text, at, 0)
		if err == nil {
			x.asked, x.askedAt, x.answer, x.account = text, at, answer, account
		} else if check(0) == nil && (outOfReach(err) || failure.KindOf(err) == failure.Timeout) {
			cut = err
		}
		return answer, err
	}
	err := check(0)
	if err == nil {
		data := promtemplate.AlertTemplateData(sample.Metric.Map(), map[string]string{}, config.ExternalURL.String(), sample)
		library := promtemplate.NewTemplateExpander(ctx, t.text, "__alert_"+x.rule.Name(), data, model.Time(at.UnixMilli()), query, config.ExternalURL, nil)
		library.Funcs(map[string]any{
			meter: func(site int, v reflect.Value) (reflect.Value, error) {
				text, size := sizeOf(v)
				return v, cmp.Or(check(text), hold(site, size*depth)) // Each template that has been called has its own values.
			},
			meter + "Printed": func(v reflect.Value) (reflect.Value, error) {
				printed += len(fmt.Sprint(v))
				return v, check(printed)
			},
			meter + "Depth": func(change int) (string, error) {
				if depth += change; depth > deepestTemplate {
					return "", fmt.Errorf("templates call each other over %d deep", deepestTemplate)
				}
				return "", hold(stackSite, depth*t.nesting*stackPerLevel)
			},
		})
		library.Funcs(printers(check))
		library.Funcs(searchers(held.account, check, func(expr string) error {
			if cut = cmp.Or(cut, plan.CheckPatterns([]string{expr})); cut != nil {
				return cut
			}
			return hold(patternSite, pattern.SearchBytes(expr))
		}))
		if text, err = library.Expand(); err == nil {
			err = check(len(text))
		}
		if err == nil { // The alert will keep it.
			cut = cmp.Or(cut, x.evaluation.group.memory.admit(x.rule, x.rule.admitted+int64(len(text))))
		}
	}
	if cut != nil {
		err = cut
	}
	if err != nil {
		if text = fmt.Sprintf("<error expanding template: %.1000s>", err); !x.warned {
			x.warned = true
			x.evaluation.group.logger.Warn("a template fails", "rule", x.rule.Name(), "template", t.name, "err", err)
		}
	}
	x.room -= int64(len(text))
	return text, cut
}

// holdings reserves what a template may hold at once: the largest value of each of its commands.
type holdings struct {
	account *budget.Account
	largest map[int]int // by the command's number, or one of those below
	sum     int
}

const patternSite, stackSite = -1, -2

func (h *holdings) note(site, size int) error {
	const small = 256 // beside the command itself
	if size <= max(h.largest[site], small) {
		return nil
	}
	if h.largest == nil {
		h.largest = map[int]int{}
	}
	more := size - h.largest[site]
	h.largest[site] = size
	if h.sum += more; h.sum <= longestText { // An ordinary template does not depend on the pool.
		return nil
	}
	return h.account.Reserve(int64(h.sum) - h.account.Held())
}

// sizeOf returns the length of a value if it is a text, and its memory.
func sizeOf(v reflect.Value) (text, size int) {
	const sampleBytes = 384 // with the map of its labels
	switch {
	case v.Kind() == reflect.String, v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return v.Len(), v.Len()
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Pointer:
		return 0, v.Len() * sampleBytes
	}
	return 0, 0
}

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

// labelsOf returns the labels of a sample's alert. A label whose template is cut short would name another alert, and so end this one.
func (x *expander) labelsOf(ctx context.Context, sample promql.Sample, at time.Time) (labels.Labels, error) {
	b := labels.NewBuilder(sample.Metric).Del(model.MetricNameLabel)
	for _, t := range x.rule.labelTemplates {
		text, cut := x.expand(ctx, t, sample, at)
		if cut != nil {
			return labels.EmptyLabels(), fmt.Errorf("label %s: %w", t.name, cut)
		}
		b.Set(t.name, text)
	}
	return b.Set(labels.AlertName, x.rule.Name()).Labels(), nil
}

// annotate expands an alert's annotations. One whose template is cut short stays as it was, if it was at all.
func (x *expander) annotate(ctx context.Context, a *alert, sample promql.Sample) {
	b := labels.NewScratchBuilder(len(x.rule.annotationTemplates))
	for _, t := range x.rule.annotationTemplates {
		text, cut := x.expand(ctx, t, sample, a.seenAt)
		if cut != nil && a.Annotations.Has(t.name) {
			text = a.Annotations.Get(t.name)
		}
		b.Add(t.name, text)
	}
	a.Annotations = b.Labels()
}

// forAnnotations bounds the time that a rule's annotations take.
func (g *group) forAnnotations(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, min(max(g.interval, leastTemplateTime), mostTemplateTime))
}
