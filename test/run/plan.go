package main

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/fanoutdb/fanout/"

// These match a test's file and name, such as "internal/replica/node_test.go TestAReplicaMoves".
var (
	// startsClusters has the tests that hold real nodes to deadlines, or weigh them.
	startsClusters = regexp.MustCompile(`^(test/(e2e|faults|release|upgrade)/|cmd/fanout/scaled?_)`)

	// basics has those of them that a quick run may keep. They need no edited build, each of which takes two cores most of a minute.
	basics = regexp.MustCompile(`^test/(e2e/(api|exact|up)|faults/faults)_test\.go `)

	// dealsFaults has those of them that run the fault checker, other than faultsTest.
	dealsFaults = regexp.MustCompile(`^test/upgrade/rolling_test\.go Test(\w+FailsNoRequest|PlantedFlawsAreCaught)$`)

	// deterministic has the simulations, the pure computations and the lab's tools. The race detector would make them up to ten times
	// as slow. The tests of real clusters run the product's part of that code under it.
	deterministic = regexp.MustCompile(strings.Join([]string{
		`^test/(overload|planted|suite)/`,
		`^internal/(replica|promql/kernel|storage/chunk|lab/(dataset|load|oracle|seed|workload))/\w+\.go `,
		// These long ones are in packages whose other tests have the detector.
		` (TestAPairReadsAsOneSenderWhileNodesFail|FuzzEnds)$`,
		` (TestAlertsAreAtThePresentTenMinutesAfterTheBacklog|TestAlertmanagerHearsOfEachChangeOnce)$`,
		` (TestSlowGroupsThatReadEachOtherCatchUp|TestARuleWithoutStateDoesNotCompareEachAlertWithAllRules|TestNoRoomForAlertsStopsNoOtherRule)$`,
		` (TestRulesWaitForASender\w+|TestAnAlwaysLateSenderDoesNotHideOneThatIsCatchingUp|TestTwoNodesThatCatchUpTellOneStory)$`,
		`^internal/query/root/\w+\.go (TestAgainstPrometheus|TestPrometheusSuite|TestAWorldRepeatsFromItsSeed)$`,
		`^internal/(query/root/(order|version)|cluster/scatter/balance)_test\.go `,
		` (TestOneSeriesInAnyOrderIsStoredAndKnownAgain|TestADenseSeriesIsCompactedInSlices|TestOldSeriesTakeNoHeap|TestALargeGroupReadsAsOneSender)$`,
		` TestABurstOfSeriesLeavesRoomToWriteDuringAFlush$`,
	}, "|"))

	// concurrent has the exceptions to deterministic.
	concurrent = regexp.MustCompile(`^internal/replica/(node|request|archive)_test\.go `)

	// alsoPlain has the tests that skip a check under the race detector, since they weigh memory or need a long queue.
	// A thorough run repeats them without it, and then they may not skip.
	alsoPlain = regexp.MustCompile(` (TestAGreedyClientHurtsOnlyItself|TestRequestsHold|TestTheScaleFinds|TestRequestsThatAreScaledTwoWays|TestScrapesOfManyTenants)`)
)

// faultsTest is the one test whose subtests are jobs.
const faultsTest = "TestPromisesHold"

// A fault has faultCores, since its eight nodes often start or catch up together. A test that does not
// call t.Parallel saturates the cores that it has, or needs prompt ones, and has aloneCores.
const faultCores, aloneCores = 4, 6

// floods has the cores for faults that work their nodes as hard as they can for a while, so that their average says little.
// Rules do that while they catch up, and stores while they replay their logs.
var floods = map[string]int{
	"series-burst": 14, "huge-samples": 8, "hogged-connections": 8, "runaway": 7, "rules": 9, "rules-behind": 7, "restart-in-outage": 6,
}

// timesRules has the faults whose rules get longer to catch up under the race detector. A thorough run repeats them without it.
var timesRules = []string{"rules", "rules-behind"}

// plan lists the jobs, with their expected costs.
func plan(ctx context.Context, programs *builder) ([]*job, error) {
	files, err := goCommand(ctx, "list", "-f", `{{range .TestGoFiles}}{{$.ImportPath}}/{{.}} {{end}}{{range .XTestGoFiles}}{{$.ImportPath}}/{{.}} {{end}}`, "./...")
	if err != nil {
		return nil, err
	}
	var jobs []*job
	for file := range strings.FieldsSeq(strings.ReplaceAll(files, module, "")) {
		syntax, err := parser.ParseFile(token.NewFileSet(), file, nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, jobsIn(file, syntax, *thorough)...)
	}
	i := slices.IndexFunc(jobs, func(j *job) bool { return j.test == faultsTest })
	faults, err := eachFault(ctx, programs, *jobs[i])
	if err != nil {
		return nil, err
	}
	jobs = slices.Replace(jobs, i, i+1, faults...)
	return jobs, loadCosts(jobs)
}

var testName = regexp.MustCompile(`^(Test|Fuzz|Example)($|[^a-z])`)

func jobsIn(file string, syntax *ast.File, thorough bool) (jobs []*job) {
	for _, declaration := range syntax.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Recv != nil || !testName.MatchString(f.Name.Name) || f.Name.Name == "TestMain" {
			continue
		}
		id := file + " " + f.Name.Name
		j := job{pkg: path.Dir(file), test: f.Name.Name}
		switch {
		case !startsClusters.MatchString(id):
		case dealsFaults.MatchString(id):
			j.stage, j.least = apart, faultCores
		case !isParallel(f):
			j.stage, j.least = apart, aloneCores
		default:
			j.stage = sharing
		}
		j.slow = j.startsCluster() && !basics.MatchString(id)
		if thorough && alsoPlain.MatchString(id) {
			plain := j
			plain.mustPass = true
			jobs = append(jobs, &plain)
		}
		j.race = thorough && (!deterministic.MatchString(id) || concurrent.MatchString(id))
		jobs = append(jobs, &j)
	}
	return jobs
}

func isParallel(f *ast.FuncDecl) bool {
	return slices.ContainsFunc(f.Body.List, func(s ast.Stmt) bool {
		call, ok := s.(*ast.ExprStmt)
		return ok && types.ExprString(call.X) == "t.Parallel()"
	})
}

func eachFault(ctx context.Context, programs *builder, all job) (jobs []*job, err error) {
	all.flags = []string{fmt.Sprint("-all=", *thorough)}
	cmd, err := all.command(ctx, programs)
	if err != nil {
		return nil, err
	}
	cmd.Args = append(cmd.Args, "-names")
	output, err := cmd.CombinedOutput()
	for _, name := range regexp.MustCompile(`(?m)^fault (\S+) (true|false)$`).FindAllSubmatch(output, -1) {
		one := all
		one.test += "/" + string(name[1])
		one.least = max(faultCores, floods[string(name[1])])
		if hasWindows := string(name[2]) == "true"; one.race && (hasWindows || slices.Contains(timesRules, string(name[1]))) {
			plain := one
			plain.race, plain.mustPass, plain.least = false, true, faultCores
			jobs = append(jobs, &plain)
		}
		jobs = append(jobs, &one)
	}
	if err != nil || len(jobs) == 0 {
		return nil, fmt.Errorf("%s names no faults: %v\n%s", faultsTest, err, output)
	}
	return jobs, nil
}
