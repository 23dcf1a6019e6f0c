package root_test

import (
	"flag"
	"fmt"
	"go/scanner"
	"go/token"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

var sameAnswers = flag.Bool("same-answers", false, "declare that the changes to the evaluator and to the rule for HA groups alter no answer")

// sourcesFile holds the version of the evaluator and a digest of its code, and the same for the rule for HA groups.
const sourcesFile, sourcesFormat = "sources.sum", "evaluator %d %x\nrule %d %x\n"

// No list of questions finds every changed answer. So whoever changes the code that computes them says whether any may differ.
func TestAChangeOfTheEvaluatorIsDeclared(t *testing.T) {
	recorded, err := os.ReadFile(sourcesFile)
	require.NoError(t, err)
	var evaluator, rule int
	var oldEvaluatorCode, oldRuleCode uint64
	_, err = fmt.Sscanf(string(recorded), sourcesFormat, &evaluator, &oldEvaluatorCode, &rule, &oldRuleCode)
	require.NoError(t, err)

	const orElse = ", and run this test with -rewrite. If no answer can differ, run it with -rewrite -same-answers"
	evaluatorCode, ruleCode := digestCode(t, "promql/kernel", "promql/operator", "promql/partial", "promql/upstream"), digestCode(t, "storage/pairs")
	require.True(t, evaluatorCode == oldEvaluatorCode || evaluator < plan.EvaluatorVersion || *sameAnswers, "the evaluator has changed: raise plan.EvaluatorVersion"+orElse)
	require.True(t, ruleCode == oldRuleCode || rule < pairs.RuleVersion || *sameAnswers, "package pairs has changed: raise pairs.RuleVersion"+orElse)
	require.True(t, rule == pairs.RuleVersion || !plan.MergesAlike(evaluator), "pairs.RuleVersion is new: raise plan.EvaluatorVersion, and list mergedSeries in changedOnly")
	if text := fmt.Sprintf(sourcesFormat, plan.EvaluatorVersion, evaluatorCode, pairs.RuleVersion, ruleCode); text != string(recorded) {
		require.Equal(t, "true", flag.Lookup("rewrite").Value.String(), "run this test with -rewrite")
		require.NoError(t, os.WriteFile(sourcesFile, []byte(text), 0o644))
	}
}

// digestCode leaves out comments, layout and tests.
func digestCode(t *testing.T, packages ...string) uint64 {
	digest := xxhash.New()
	for _, name := range packages {
		files, err := filepath.Glob(filepath.Join("../..", name, "*.go"))
		require.NoError(t, err)
		require.NotEmpty(t, files, name)
		for _, file := range files {
			if strings.HasSuffix(file, "_test.go") {
				continue
			}
			source, err := os.ReadFile(file)
			require.NoError(t, err)
			var s scanner.Scanner
			s.Init(token.NewFileSet().AddFile(file, -1, len(source)), source, nil, 0)
			for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
				fmt.Fprintln(digest, kind, text)
			}
		}
	}
	return digest.Sum64()
}
