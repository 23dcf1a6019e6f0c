package rulefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/rules/templates"
)

// Parts of a node's pool, in sixteenths. The rules that are loaded have one beside the pool, and
// so has the file that is being parsed. So ordinary files never depend on what queries hold.
const (
	ownPart    = 1
	loadedPart = 7 // for the rules of all files, since any node may have to evaluate them all
)

// What parsing takes, in bytes.
const (
	textCopies = 4    // of each byte of a file
	nodeBytes  = 176  // for a node of YAML's tree
	valueBytes = 320  // for a key, value or list, beside its text
	itemBytes  = 1024 // for an item of a list, which becomes a rule or a group
	// templateCopies is for each byte of a template, of which one is parsed at a time.
	templateCopies = 256
)

// What is kept, in bytes.
const (
	groupBytes  = 16 << 10 // with its goroutine
	ruleBytes   = 2048
	pairBytes   = 128 // for a label or an annotation, beside its text
	labelCopies = 8
)

var errNoRoom = errors.New("shorten or remove some, or raise --memory-limit")

// A busyError says that the pool had no room for so many bytes.
type busyError int64

func (busyError) Error() string {
	return "requests or alerts hold the memory that loading it takes, so it will be tried again: if this lasts, split it or raise --memory-limit"
}

func (f *Loader) part(sixteenths int64) int64 { return f.Pool.Size() / 16 * sixteenths }

// keep has the pool hold what the loaded rules take beyond their own part.
func (f *Loader) keep(total int64) error {
	more := max(total-f.part(ownPart), 0) - f.kept.Held()
	if more <= 0 {
		f.kept.Release(-more)
	} else if f.kept.Reserve(more) != nil {
		return busyError(more)
	}
	f.held = total
	return nil
}

// beyondAnItem returns the part of a rule's expression or labels that itemBytes does not cover.
func beyondAnItem(bytes int64) int64 { return max(bytes-itemBytes, 0) }

// A size is what some rules take. Their trees count toward the room for all rules, which so bounds the work
// of parsing them. But the pool holds only what is kept.
type size struct{ counted, kept int64 }

func (s size) plus(other size) size  { return size{s.counted + other.counted, s.kept + other.kept} }
func (s size) minus(other size) size { return size{s.counted - other.counted, s.kept - other.kept} }

// A loading is the memory for parsing one file.
type loading struct {
	parser.Parser
	share     *budget.Share
	own, most int64 // that the share has beside the pool, and can hold in all
	held      int64
	template  int64 // the longest that is allowed
	room      int64 // for what is kept of the file
	loadedMax int64 // the same for all files
	size      size
	longName  int64                  // the longest name of an alert, if it is long
	parsed    map[string]*Expression // by their text
	refusal   error                  // of an expression, which the library would only report as one problem of many

	hasLaterDocuments bool
}

func (f *Loader) newLoading(room int64) *loading {
	share := f.Pool.Share(f.part(ownPart))
	return &loading{Parser: f.Parser, parsed: map[string]*Expression{}, share: share, own: f.part(ownPart), most: share.Left(), template: f.Pool.Size() / templateCopies, room: room, loadedMax: f.part(loadedPart)}
}

func (l *loading) fits(size int64) error {
	if size > l.most {
		return fmt.Errorf("parsing it takes over %s, with its aliases written out: shorten or split it, or raise --memory-limit", humanize.IBytes(uint64(l.most)))
	}
	return nil
}

// hold makes size the bytes that are reserved.
func (l *loading) hold(size int64) error {
	if err := l.fits(size); err != nil {
		return err
	}
	if size < l.held {
		l.share.Release(l.held - size)
	} else if !l.share.Reserve(size - l.held) {
		return busyError(size - l.own)
	}
	l.held = size
	return nil
}

func (l *loading) close() { l.share.Release(l.held) }

// count adds to the size of the file.
func (l *loading) count(kept, tree int64) error {
	if l.size = l.size.plus(size{max(kept, tree), kept}); l.size.counted > l.room {
		return fmt.Errorf("once parsed, its rules take over %s, which is what other files leave of the %s for them all: %w",
			humanize.IBytes(uint64(l.room)), humanize.IBytes(uint64(l.loadedMax)), errNoRoom)
	}
	return nil
}

func (l *loading) readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var text bytes.Buffer
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		if err := l.fits(textCopies * info.Size()); err != nil {
			return nil, err
		}
		text.Grow(int(info.Size()) + bytes.MinRead)
	}
	_, err = text.ReadFrom(io.LimitReader(file, l.most/textCopies+1)) // If that cuts it short, measure refuses it.
	return text.Bytes(), err
}

// decompress returns a text of the record.
func (l *loading) decompress(text []byte) ([]byte, error) {
	length, err := snappy.DecodedLen(text)
	if err = cmp.Or(err, l.hold(textCopies*int64(length))); err != nil {
		return nil, err
	}
	return snappy.Decode(nil, text)
}

// measure reserves what the library takes to parse a file. It follows no alias, and parses no template.
func (l *loading) measure(text []byte) error {
	copies := textCopies * int64(len(text))
	if err := l.hold(copies + nodeBytes*mostNodes(text)); err != nil {
		return err
	}
	l.hasLaterDocuments = typed.HasLaterDocuments(text) // while the room for all its nodes is held
	var size int64
	decoder, anchors := yaml.NewDecoder(bytes.NewReader(text)), map[*yaml.Node]int64{}
	for range 2 { // The library decodes a second document, to warn of it.
		var document yaml.Node
		if err := decoder.Decode(&document); err != nil {
			if !errors.Is(err, io.EOF) {
				copies = l.held // The library gets as far, and says what is wrong.
			}
			break
		}
		more, err := l.measureNode(&document, anchors)
		if err != nil {
			return err
		}
		size += more
	}
	// The library has an error for each bad template, which quotes the alert's name.
	return l.hold(copies + size + size/valueBytes*l.longName)
}

// mostNodes bounds the size of YAML's tree by the characters that may begin an item, a comment, or a key and its value.
func mostNodes(text []byte) (n int64) {
	for i, c := range text {
		inWord := i+1 < len(text) && isAlphanumeric(text[i+1])
		switch {
		case c == '[', c == '#', c == '-' && !inWord:
			n++
		case c == '{', c == ',', (c == ':' || c == '?') && !inWord:
			n += 2
		}
	}
	return n
}

func isAlphanumeric(c byte) bool { return '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z' }

func (l *loading) measureNode(n *yaml.Node, anchors map[*yaml.Node]int64) (int64, error) {
	if n.Alias != nil {
		return max(anchors[n.Alias], valueBytes), nil // An anchor comes first. The library refuses one that contains itself.
	}
	if int64(len(n.Value)) > l.template && (strings.Contains(n.Value, "{{") || n.ShortTag() == "!!binary") {
		return 0, fmt.Errorf("line %d: the template is over %s long: shorten it, or raise --memory-limit", n.Line, humanize.IBytes(uint64(l.template)))
	}
	if err := l.checkKeys(n); err != nil {
		return 0, err
	}
	size := valueBytes + 2*int64(len(n.Value))
	for _, child := range n.Content {
		more, err := l.measureNode(child, anchors)
		if err != nil {
			return 0, err
		}
		if size += more; n.Kind == yaml.SequenceNode {
			size += itemBytes
		}
		if err := l.fits(size); err != nil {
			return 0, fmt.Errorf("line %d: %w", child.Line, err)
		}
	}
	if n.Anchor != "" {
		anchors[n] = size
	}
	return size, nil
}

// checkKeys refuses a key that is repeated. So would the library, but with an error for each pair. It also notes longName.
func (l *loading) checkKeys(n *yaml.Node) error {
	type key struct {
		kind  yaml.Kind
		value string
	}
	lines := map[key]int{}
	for i := 0; n.Kind == yaml.MappingNode && i < len(n.Content); i += 2 {
		k := n.Content[i]
		if line, repeated := lines[key{k.Kind, k.Value}]; repeated {
			return fmt.Errorf("line %d: mapping key %.100q already defined at line %d", k.Line, k.Value, line)
		}
		lines[key{k.Kind, k.Value}] = k.Line
		var name string
		if length := len(cmp.Or(n.Content[i+1].Alias, n.Content[i+1]).Value); length > valueBytes && k.Decode(&name) == nil && name == "alert" {
			l.longName = max(l.longName, int64(length))
		}
	}
	return nil
}

// ParseExpr is called by the library for each rule, and notes what is kept of the expression.
func (l *loading) ParseExpr(text string) (expr parser.Expr, err error) {
	if l.refusal != nil {
		return nil, l.refusal
	}
	held, depth := l.held, plan.Depth(text)
	if l.refusal = l.hold(held + plan.TextBytes(len(text), depth)); l.refusal != nil {
		return nil, l.refusal
	}
	if expr, err = l.Parser.ParseExpr(text); err == nil {
		e := expressionOf(expr, depth)
		kept := e.bytes()
		l.parsed[text], held = e, held+beyondAnItem(kept)
		l.refusal = l.count(int64(len(text))+kept, int64(len(text))+e.TreeBytes)
	}
	l.refusal = cmp.Or(l.refusal, l.hold(held))
	return expr, cmp.Or(err, l.refusal)
}

// reachable returns the bytes that a value refers to. Nothing else tells what a compiled regular expression takes.
func reachable(v reflect.Value, seen map[uintptr]bool) (size int64) {
	switch kind := v.Kind(); kind {
	case reflect.String:
		return int64(v.Len())
	case reflect.Interface:
		return reachable(v.Elem(), seen)
	case reflect.Struct:
		for i := range v.NumField() {
			size += reachable(v.Field(i), seen)
		}
	case reflect.Pointer, reflect.Slice, reflect.Map:
		if v.IsNil() || seen[v.Pointer()] {
			return 0
		}
		seen[v.Pointer()] = true
		element := v.Type().Elem()
		switch size = int64(element.Size()); kind {
		case reflect.Pointer:
			size += reachable(v.Elem(), seen)
		case reflect.Slice:
			size *= int64(v.Cap())
			for i := 0; i < v.Len() && element.Kind() > reflect.Complex128; i++ {
				size += reachable(v.Index(i), seen)
			}
		default:
			size = 2 * int64(v.Len()) * (size + int64(v.Type().Key().Size()))
			for entry := v.MapRange(); entry.Next(); {
				size += reachable(entry.Key(), seen) + reachable(entry.Value(), seen)
			}
		}
	}
	return size
}

// bytesOf returns what is kept of a rule beside its expression, given all of its labels.
func bytesOf(r rulefmt.Rule, own labels.Labels) int64 {
	annotations := labels.FromMap(r.Annotations) // It panics if one is too long, and had better do so here.
	size := ruleBytes + pairBytes*(own.Len()+annotations.Len()) + labelCopies*(len(r.Alert)+len(r.Record)+int(own.ByteSize())) + 2*int(annotations.ByteSize())
	if r.Alert != "" {
		for _, t := range append(templates.Of(own), templates.Of(annotations)...) {
			size += t.Bytes()
		}
	}
	return int64(size)
}
