package root_test

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
)

// answersFile holds the evaluator's version, and digests of some of the fuzzer's questions and of their answers.
const (
	answersFile   = "answers.sum"
	answersFormat = "evaluator %d\nquestions %x\nanswers %x\n"
)

// Other answers to the same questions need another version, and -rewrite refuses them without one.
// It cannot tell if the questions have changed too, so change the generator in a commit of its own.
func TestOtherAnswersNeedAnotherEvaluatorVersion(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the last bits of Go's math functions depend on the architecture")
	}
	recorded, err := os.ReadFile(answersFile)
	require.NoError(t, err)
	var version int
	var oldQuestions, oldAnswers uint64
	_, err = fmt.Sscanf(string(recorded), answersFormat, &version, &oldQuestions, &oldAnswers)
	require.NoError(t, err)

	questions, answers := digestWorlds(t, 0, 1, 2, 3, 7, 12, 13, 14)
	if version == plan.EvaluatorVersion && questions == oldQuestions {
		require.Equal(t, oldAnswers, answers, "some answer has changed: if it should, raise plan.EvaluatorVersion, and run this test with -rewrite")
		return
	}
	require.Equal(t, "true", flag.Lookup("rewrite").Value.String(), "the version or the questions are new: run this test with -rewrite")
	require.NoError(t, os.WriteFile(answersFile, fmt.Appendf(nil, answersFormat, plan.EvaluatorVersion, questions, answers), 0o644))
}

func digestWorlds(t *testing.T, seeds ...uint64) (questions, answers uint64) {
	asked, answered := xxhash.New(), xxhash.New()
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
			fmt.Fprint(answered, bytesOf(answer), answer.Warnings, answer.Infos, err == nil) // errors are not cached
		}
		c.Close()
	}
	return asked.Sum64(), answered.Sum64()
}
