package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

const (
	ruleGroupsPath = "/config/v1/rules"
	// These are in bytes.
	longestGroup, longestGroupName = 256 << 10, 256
	// yamlCopies bounds the memory of a tree of YAML, for each byte of its text.
	yamlCopies = 200
)

// ruleGroupRoutes adds the configuration API of Mimir's ruler.
func (s *server) ruleGroupRoutes() {
	const namespace, group = ruleGroupsPath + "/{namespace}", ruleGroupsPath + "/{namespace}/{group}"
	edit := func(e endpoint) http.HandlerFunc {
		serve := s.serve(func(c *call) error {
			if err := checkRepeatedNames(c); err != nil {
				return err
			}
			return e(c)
		})
		return only(s.EnableRulesAPI, "--enable-rules-api", takingOnly(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Content-Type") // curl calls any body a form.
			ctx, cancel := context.WithTimeout(r.Context(), 2*settingsTimeout)
			defer cancel()
			serve(w, r.WithContext(ctx))
		}, "subtype", "namespace", "group")) // Grafana passes on those that its own server was sent.
	}
	s.handle(OneTenant, reading, ruleGroupsPath, s.serve(s.listRuleGroups), http.MethodGet)
	s.handle(OneTenant, reading, namespace, s.serve(s.listRuleGroups), http.MethodGet)
	s.handle(OneTenant, reading, group, s.serve(s.showRuleGroup), http.MethodGet)
	s.handle(OneTenant, administering, namespace, edit(s.storeRuleGroup), http.MethodPost)
	s.handle(OneTenant, administering, namespace, edit(s.deleteRuleGroups), http.MethodDelete)
	s.handle(OneTenant, administering, group, edit(s.deleteRuleGroups), http.MethodDelete)
}

// checkRepeatedNames refuses a parameter that names something else than the path. Grafana repeats in one each name that has a slash.
// Ignoring it would let a DELETE that was meant for one group take its whole namespace.
func checkRepeatedNames(c *call) error {
	namespace, group, _ := namesOf(c) // The edit reports a bad path.
	for name, inPath := range map[string]string{"namespace": namespace, "group": group} {
		for _, value := range c.URL.Query()[name] {
			if value != inPath {
				return failure.New(failure.BadData, "the parameter %s is %.300q, but only the path names one, so nothing was done", name, value)
			}
		}
	}
	return nil
}

// A notFound is the cause of a 404.
type notFound string

func (e notFound) Error() string { return string(e) }

// namesOf returns the namespace and the group that a call's path names, if any. The mux takes the name "/" for a last slash.
func namesOf(c *call) (namespace, group string, _ error) {
	namespace, group = c.PathValue("namespace"), c.PathValue("group")
	switch {
	case !strings.HasSuffix(strings.ToUpper(c.URL.EscapedPath()), "/%2F"):
		return namespace, group, nil
	case namespace == "":
		return "/", "", nil
	case group == "":
		return namespace, "/", nil
	}
	return "", "", notFound("group does not exist")
}

// namedGroups returns the groups that a call's path names. Grafana goes by the words of a 404, which are Mimir's.
func (s *server) namedGroups(c *call) ([]*rulestore.Group, error) {
	namespace, group, err := namesOf(c)
	if err != nil {
		return nil, err
	}
	named := &rulestore.Group{Owner: c.tenants.Stored(), Namespace: namespace, Name: group}
	groups, err := s.Rules.StoredGroups(c.Context(), c.tenants)
	if err != nil || named.Namespace == "" {
		return groups, err
	}
	switch groups = slices.DeleteFunc(groups, func(g *rulestore.Group) bool { return !named.Covers(g) }); {
	case len(groups) > 0:
		return groups, nil
	case named.Name != "":
		return nil, notFound("group does not exist")
	}
	return nil, notFound("no rule groups found")
}

// listRuleGroups writes a map from each namespace to its groups.
func (s *server) listRuleGroups(c *call) error {
	if _, group, _ := namesOf(c); group != "" {
		return s.showRuleGroup(c)
	}
	groups, err := s.namedGroups(c)
	if err != nil {
		return err
	}
	if len(groups) == 0 {
		return c.writeYAML(object{})
	}
	c.header.Set("Content-Type", yamlType)
	for i, g := range groups {
		if i == 0 || groups[i-1].Namespace != g.Namespace {
			_, err = io.WriteString(c.body, "'"+strings.ReplaceAll(g.Namespace, "'", "''")+"':\n")
		}
		if _, more := c.body.Write(g.Text); err != nil || more != nil {
			return errors.Join(err, more)
		}
	}
	return nil
}

func (s *server) showRuleGroup(c *call) error {
	groups, err := s.namedGroups(c)
	if err != nil {
		return err
	}
	list, err := c.parseYAML(groups[0].Text)
	if err != nil {
		return err
	}
	return c.writeYAML(list.Content[0])
}

func (s *server) storeRuleGroup(c *call) error {
	body, err := io.ReadAll(c.Body)
	if err != nil {
		return blameBody(err)
	}
	if len(body) > longestGroup {
		return failure.New(failure.BadData, "the group is over %d KiB long: split it", longestGroup>>10)
	}
	group, err := c.parseYAML(body)
	if err != nil {
		return err
	}
	namespace, name := c.PathValue("namespace"), nameOf(group)
	if name == "" {
		return failure.New(failure.BadData, "the body must be one rule group, with its name and rules at the top")
	}
	if err := errors.Join(checkName("namespace", namespace), checkName("group", name)); err != nil {
		return failure.New(failure.BadData, "%w", err)
	}
	text, err := encodeYAML([]*yaml.Node{group})
	if err != nil {
		return failure.New(failure.BadData, "the group cannot be stored: %w", err)
	}
	var mostGroups int64
	if s.Tenants != nil {
		mostGroups = s.Tenants.Limits().Of(c.tenants.String())[settings.RuleGroups]
	}
	return s.acceptEdit(c, name, s.Rules.StoreGroup(c.Context(), c.tenants, namespace, name, text, mostGroups))
}

func (s *server) deleteRuleGroups(c *call) error {
	namespace, group, err := namesOf(c)
	if err != nil {
		return err
	}
	if group == "" && strings.HasSuffix(c.URL.EscapedPath(), "/") {
		return failure.New(failure.BadData, "the group's name is empty: to delete the whole namespace, leave out the last slash")
	}
	if _, err := s.namedGroups(c); err != nil {
		return err
	}
	return s.acceptEdit(c, group, s.Rules.DeleteStored(c.Context(), c.tenants, namespace, group))
}

// acceptEdit logs an edit and answers it with 202, unless it has failed.
func (s *server) acceptEdit(c *call, group string, err error) error {
	err = s.logOutcome(c.Request, err, "a client has changed a rule group", "method", c.Method, "tenant", c.tenants.String(), "namespace", c.PathValue("namespace"), "group", group)
	if err != nil {
		return err
	}
	c.body.Status = http.StatusAccepted
	return c.replyWith(nil)
}

func nameOf(group *yaml.Node) string {
	for i := 0; group.Kind == yaml.MappingNode && i+1 < len(group.Content); i += 2 {
		if value := group.Content[i+1]; group.Content[i].Value == "name" && value.Kind == yaml.ScalarNode {
			return value.Value
		}
	}
	return ""
}

// checkName refuses a name that no path could give again.
func checkName(of, name string) error {
	unprintable := func(c rune) bool { return !unicode.IsGraphic(c) && !unicode.Is(unicode.Join_Control, c) }
	if len(name) > longestGroupName || name == "." || name == ".." || !utf8.ValidString(name) || strings.ContainsFunc(name, unprintable) {
		return failure.New(failure.BadData, `%.300q cannot be the name of a %s, which is up to %d bytes of printable text, and is neither "." nor ".."`, name, of, longestGroupName)
	}
	return nil
}

const yamlType = "application/yaml"

// parseYAML returns the tree of one document. It follows no alias.
func (c *call) parseYAML(text []byte) (*yaml.Node, error) {
	if err := c.account.Reserve(yamlCopies * int64(len(text))); err != nil {
		return nil, err
	}
	text = respellJSON(text)
	if typed.HasLaterDocuments(text) {
		return nil, failure.New(failure.BadData, "the body has more than one YAML document: send one group at a time")
	}
	var document yaml.Node
	if err := yaml.NewDecoder(bytes.NewReader(text)).Decode(&document); err == io.EOF {
		return nil, failure.New(failure.BadData, "the body is not a rule group: it is empty")
	} else if err != nil {
		return nil, failure.New(failure.BadData, "the body is not a rule group in YAML: %w", err)
	}
	keepText(&document)
	return document.Content[0], nil
}

var jsonString = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// respellJSON writes JSON so that the YAML decoder reads the same in it, and returns any other text as it is. That decoder
// knows neither \/ nor surrogate pairs, refuses or folds some bare characters, and allows less white space between tokens.
func respellJSON(text []byte) []byte {
	value := jsontext.Value(bytes.TrimPrefix(text, []byte("\ufeff"))).Clone()
	if value.Compact() != nil {
		return text
	}
	return jsonString.ReplaceAllFunc(value, func(quoted []byte) []byte {
		plain, err := jsontext.AppendUnquote(nil, quoted)
		if err != nil { // It is not Unicode, which the decoder reports.
			return quoted
		}
		return strconv.AppendQuote(nil, string(plain))
	})
}

// keepText gives each text a style that the encoder writes faithfully. It adds lines to a folded block,
// and misplaces the white space at the start of any block.
func keepText(n *yaml.Node) {
	const blocks = yaml.LiteralStyle | yaml.FoldedStyle
	if n.Style&blocks != 0 || strings.Contains(n.Value, "\n") {
		if strings.TrimLeftFunc(n.Value, unicode.IsSpace) == n.Value && !strings.HasSuffix(n.Value, "\n\n") {
			n.Style = yaml.LiteralStyle
		} else {
			n.Style = yaml.DoubleQuotedStyle
		}
	}
	for _, child := range n.Content {
		keepText(child)
	}
}

// A boundedBuffer takes the YAML of one group. Indentation can make that far longer than it came.
type boundedBuffer []byte

func (b *boundedBuffer) Write(more []byte) (int, error) {
	if *b = append(*b, more...); len(*b) > 2*longestGroup {
		return 0, errors.New("it is nested too deeply")
	}
	return len(more), nil
}

func encodeYAML(value any) ([]byte, error) {
	var text boundedBuffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	err := encoder.Close()
	return text, err
}

func (c *call) writeYAML(value any) error {
	text, err := encodeYAML(value)
	if err == nil {
		c.header.Set("Content-Type", yamlType)
		_, err = c.body.Write(text)
	}
	return err
}
