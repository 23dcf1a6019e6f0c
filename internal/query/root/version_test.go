package root_test

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
)

// answersFile holds the versions of the evaluator and of Prometheus, a digest of some of the fuzzer's questions, and one of each answer.
const (
	answersFile   = "answers.sum"
	answersHeader = "evaluator %d\nprometheus %s\nquestions %x\n"
)

// Stores and caches trust what plan.EvaluatorVersion and its list say has not changed. So an answer may only
// change if they say that it may have, and -rewrite refuses any other.
// It cannot tell if the questions have changed too, so change the generator in a commit of its own.
func TestOtherAnswersNeedAnotherEvaluatorVersion(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the last bits of Go's math functions depend on the architecture")
	}
	recorded, err := os.ReadFile(answersFile)
	require.NoError(t, err)
	var version int
	var oldPrometheus string
	var oldQuestions uint64
	_, err = fmt.Sscanf(string(recorded), answersHeader, &version, &oldPrometheus, &oldQuestions)
	require.NoError(t, err)
	oldAnswers := strings.Fields(string(recorded))[len(strings.Fields(answersHeader)):]

	prometheus := prometheusVersion(t)
	require.True(t, prometheus == oldPrometheus || version < plan.EvaluatorVersion, "Prometheus is new: raise plan.EvaluatorVersion")
	questions, queries, answers := digestWorlds(t, 0, 1, 2, 3, 7, 12, 13, 14)
	if questions == oldQuestions {
		for i, query := range queries {
			require.False(t, answers[i] != oldAnswers[i] && plan.Agrees(version, query), "the answer to %s has changed. If it should, "+
				"raise plan.EvaluatorVersion, name its operator in changedOnly, and run this test with -rewrite", query)
		}
		if version == plan.EvaluatorVersion {
			return
		}
	} else {
		require.Equal(t, version, plan.EvaluatorVersion, "the questions are new, so nothing can check what the new evaluator has changed")
	}
	require.Equal(t, "true", flag.Lookup("rewrite").Value.String(), "the version or the questions are new: run this test with -rewrite")
	text := fmt.Appendf(nil, answersHeader, plan.EvaluatorVersion, prometheus, questions)
	for i, answer := range answers {
		const perLine = 20
		if text = append(text, answer+" "...); i%perLine == perLine-1 {
			text[len(text)-1] = '\n'
		}
	}
	require.NoError(t, os.WriteFile(answersFile, text, 0o644))
}

func prometheusVersion(t *testing.T) string {
	modules, err := os.ReadFile("../../../go.mod")
	require.NoError(t, err)
	return string(regexp.MustCompile(`github.com/prometheus/prometheus (\S+)`).FindSubmatch(modules)[1])
}

func digestWorlds(t *testing.T, seeds ...uint64) (questions uint64, queries, answers []string) {
	asked := xxhash.New()
	for _, seed := range seeds {
		g, c := newGenerator(seed), querytest.New(t, 3, seed)
		samples := g.samples()
		c.Load(samples)
		c.Uncached = true
		fmt.Fprint(asked, samples)
		for range 2 * queriesPerWorld {
			q := g.query()
			answer, err := c.Ask(q)
			fmt.Fprint(asked, q)
			digest := xxhash.Sum64String(fmt.Sprint(bytesOf(answer), answer.Warnings, answer.Infos, err == nil)) // errors are not cached
			queries, answers = append(queries, q.Text), append(answers, fmt.Sprintf("%06x", digest>>40))
		}
		c.Close()
	}
	return asked.Sum64(), queries, answers
}
