package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A hostileFile is a rule file that is made to do harm. Its groups are named after it.
type hostileFile struct {
	name, text string
	invalid    bool // so that its groups may never be listed
}

type object = map[string]any

// hostileGroup writes JSON, which is YAML too.
func hostileGroup(name, interval string, rules ...object) hostileFile {
	text, _ := json.Marshal(object{"groups": []object{{"name": name, "interval": interval, "rules": rules}}})
	return hostileFile{name: name, text: string(text)}
}

// hostileTemplate puts a template among the labels or annotations of some alerts.
func hostileTemplate(name, expr, field, template string) hostileFile {
	return hostileGroup(name, "1s", object{"alert": "Hostile", "expr": expr, field: object{"text": template}})
}

func hostileFiles() []hostileFile {
	const (
		one, many = "vector(1)", `count_values without () ("v", probe)`
		long      = `{{ range 20 }}{{ printf "%1000000s" "x" }}{{ end }}`
	)
	aliases := "a0: &a0 [x, x, x, x]\n"
	for i := range 30 {
		aliases += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d, *a%[2]d]\n", i+1, i)
	}
	files := []hostileFile{
		hostileTemplate("a long annotation", one, "annotations", long),
		hostileTemplate("a long label", one, "labels", long),
		hostileTemplate("many large annotations", many, "annotations", `{{ printf "%900000s" $labels.v }}`),
		hostileTemplate("many large labels", many, "labels", `{{ printf "%900000s" $labels.v }}`),
		hostileTemplate("a text that doubles", one, "annotations", `{{ $s := "x" }}{{ range 40 }}{{ $s = print $s $s }}{{ end }}`),
		hostileTemplate("a text that is squared", one, "annotations", `{{ reReplaceAll "" (printf "%100000s" "") (printf "%100000s" "") }}`),
		hostileTemplate("a query in each annotation", many, "annotations", `{{ query "probe" | len }}`),
		hostileTemplate("queries in queries", one, "annotations", `{{ range query "probe" }}{{ range query "probe" }}{{ query "probe" | len }}{{ end }}{{ end }}`),
		hostileTemplate("an endless loop", one, "annotations", `{{ range 1000000000000 }}{{ end }}`),
		hostileTemplate("endless calls", one, "labels", `{{ define "a" }}{{ template "a" }}{{ template "a" }}{{ end }}{{ template "a" }}`),
		hostileTemplate("a new alert each time", many, "labels", `{{ query "time()" | first | value }}`),
		hostileGroup("the shortest interval", "1ms", object{"record": "often", "expr": "count(probe)"}),
		hostileGroup("one series twice", "1s", object{"record": "twice", "expr": "vector(1)"}, object{"record": "twice", "expr": "vector(2)"}),
		hostileGroup("a label that feeds on itself", "100ms",
			object{"record": "fed", "expr": `label_join(topk(1, fed) * 2 or label_replace(vector(1), "a", "a", "", ""), "a", "", "a", "a", "a", "a")`}),
		{name: "aliases of aliases", text: aliases + "groups: *a30\n", invalid: true},
		{name: "deep lists", text: "groups: " + strings.Repeat("[", 1_000_000), invalid: true},
	}
	for _, h := range hostiles() {
		if h.query != "" {
			file := hostileGroup(h.name, "1s", object{"record": "hostile", "expr": h.query})
			file.invalid = true // It may be refused like the query.
			files = append(files, file)
		}
	}
	return files
}

// hostileRules gives the query nodes one file after another. Each may fail, but neither clients nor other rules may notice.
func (t *trial) hostileRules(time.Duration) error {
	const runsFor = 3 * time.Second
	path := filepath.Join(t.Dir, "hostile.yaml")
	t.queryFlags = append(t.queryFlags, "--rule-files", path+"*")
	try := func(file hostileFile) error {
		draft := filepath.Join(t.Dir, "draft")
		if err := errors.Join(os.WriteFile(draft, []byte(file.text), 0o644), os.Rename(draft, path)); err != nil {
			return err
		}
		t.sleep(runsFor)
		listed, err := get(t.ctx, t.WithRole(topology.Query)[0], "/api/v1/rules?exclude_alerts=true")
		if err == nil && !file.invalid && !strings.Contains(string(listed), `"`+file.name+`"`) {
			err = fmt.Errorf("the group is not listed after %s", runsFor)
		}
		return errors.Join(t.checkAlive(), err, os.Remove(path))
	}
	return t.rulesBeside(0, func() error {
		files := hostileFiles()
		for _, i := range t.random.Perm(len(files)) {
			if err := t.during(named("rules with %s", files[i].name), func() error { return try(files[i]) }); err != nil {
				return fmt.Errorf("%s: %w", files[i].name, err)
			}
		}
		return nil
	})
}
