// Package templates expands the labels and annotations of alerts with Prometheus's library.
//
// It gives Prometheus's text for any template that stays within bounds on time, text and memory, and stops any other.
package templates

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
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

	// prelude has the variables that Prometheus gives each template.
	prelude = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
	// meter is the function that is told of all that a template with a loop makes.
	meter = "__meter"
)

// A Template is a label or an annotation of an alerting rule.
type Template struct {
	Name    string
	Plain   bool // it has no action, and so is its own result
	Queries bool // it calls the function query

	text    string
	nesting int // of its syntax
}

// Bytes is what the template takes beyond the text that it was made from.
func (t Template) Bytes() int {
	if t.Plain {
		return 0
	}
	return len(t.text) + stackPerLevel*max(t.nesting-plan.Shallow, 0)
}

// Of compiles a rule's labels or annotations.
func Of(texts labels.Labels) (all []Template) {
	texts.Range(func(l labels.Label) {
		t := Template{Name: l.Name, text: l.Value, Plain: !strings.Contains(l.Value, "{{")}
		if !t.Plain {
			t.compile()
		}
		all = append(all, t)
	})
	return all
}

// compile finds out whether a template queries. The library cannot stop one that loops, builds up a variable, passes values to a method, or has many commands.
// So such a one is rewritten to pass each text and value through meter, which can. Any other keeps the positions in its errors.
func (t *Template) compile() {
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
			t.Queries = t.Queries || n.Ident == "query"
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

// An Expander expands the templates of one rule, for one evaluation. Fill in the exported fields, and close it afterwards.
type Expander struct {
	Rule           string
	ExternalLabels map[string]string
	ExternalURL    *url.URL
	Pool           *budget.Pool
	Logger         *slog.Logger
	// Query returns a result, and the account that holds it.
	Query func(ctx context.Context, text string, at time.Time) (promql.Vector, *budget.Account, error)
	// OutOfReach reports whether an error of Query is the cluster's, and not the template's.
	OutOfReach func(error) bool
	// Keep reserves the memory for text that an alert will keep.
	Keep func(bytes int64) error

	made   int64 // bytes of text
	warned bool

	// Alerts often ask the same, so the last answer is kept. No other is.
	asked   string
	askedAt time.Time
	answer  promql.Vector
	account *budget.Account
}

// Close gives back the memory of the last answer.
func (x *Expander) Close() {
	if x.account != nil {
		x.account.Close()
	}
	x.asked, x.answer, x.account = "", nil, nil
}

// Expand returns a template's text for a sample, or else that of its error, as Prometheus does. cut is set if
// Prometheus would have had no error: the template has met one of our bounds, or the cluster was out of reach.
func (x *Expander) Expand(ctx context.Context, t Template, sample promql.Sample, at time.Time) (text string, cut error) {
	if t.Plain {
		return t.text, nil
	}
	var printed, depth int
	check := func(size int) error {
		switch {
		case cut != nil:
		case ctx.Err() != nil:
			cut = errors.New("the rule's templates take too long: simplify them")
		case size > longestText:
			cut = fmt.Errorf("the template makes over %s of text: shorten it", humanize.IBytes(longestText))
		case x.made+int64(size) > x.Pool.Size()/textShare:
			cut = fmt.Errorf("the rule's templates make over %s of text: shorten them, or raise --memory-limit", humanize.IBytes(uint64(x.Pool.Size()/textShare)))
		}
		return cut
	}
	held := holdings{account: x.Pool.Open().Until(ctx)}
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
		x.Close()
		answer, account, err := x.Query(ctx, text, at)
		if err == nil {
			x.asked, x.askedAt, x.answer, x.account = text, at, answer, account
		} else if check(0) == nil && (x.OutOfReach(err) || failure.KindOf(err) == failure.Timeout) {
			cut = err
		}
		return answer, err
	}
	err := check(0)
	if err == nil {
		data := promtemplate.AlertTemplateData(sample.Metric.Map(), x.ExternalLabels, x.ExternalURL.String(), sample)
		library := promtemplate.NewTemplateExpander(ctx, t.text, "__alert_"+x.Rule, data, model.Time(at.UnixMilli()), query, x.ExternalURL, nil)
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
			cut = cmp.Or(cut, x.Keep(int64(len(text))))
		}
	}
	if cut != nil {
		err = cut
	}
	if err != nil {
		if text = fmt.Sprintf("<error expanding template: %.1000s>", err); !x.warned {
			x.warned = true
			x.Logger.Warn("a template fails", "rule", x.Rule, "template", t.Name, "err", err)
		}
	}
	x.made += int64(len(text))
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
