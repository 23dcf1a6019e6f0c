package query

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// versionFile holds the version.Mark of a query node's data folder.
const versionFile = "version.json"

// ResumeVersion puts the version of a query node's data folder in force, and has the folder follow each rise.
// It must come before any other use of the folder, since it refuses one that a later release has written.
func ResumeVersion(dir string, inForce *version.InForce) error {
	path := filepath.Join(dir, versionFile)
	save := func(mark version.Mark) error {
		text, err := json.Marshal(mark)
		if err != nil {
			return err
		}
		return errors.Join(renameio.WriteFile(path, append(text, '\n'), 0o644, renameio.WithTempDir(dir)), fsync.Path(dir))
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var mark version.Mark
	if json.Unmarshal(text, &mark) != nil {
		// The folder is new, or from version 1, or the file is damaged. The stores will tell of any higher version.
		mark = version.Oldest.Mark()
		if err := save(mark); err != nil { // A query node can work on a full disk.
			slog.Warn("cannot record the cluster version in the data folder", "err", err)
		}
	}
	inForce.Resume(mark.Version, save)
	return mark.Check(dir)
}

// followVersion puts in force the cluster version that the stores have told of.
func (n *Node) followVersion() {
	if err := n.config.Peers.Version().Raise(n.Settings().ClusterVersion); err != nil {
		n.warnOfVersion.Do(func() { slog.Error("cannot follow the cluster's upgrade", "err", err) })
	}
}

// thisBuild leads each request by which one query node asks another to evaluate. Another build may plan
// or answer differently, and its values must not reach this node's cache. So it declines, and the node that asked does the work.
var thisBuild = xxhash.Sum64String(release.Version()) + plan.EvaluatorVersion

var errOtherBuild = failure.New(failure.Unavailable, "the two query nodes run different builds")

// evaluateAlone answers a query that the stores have declined to evaluate, as they may during an upgrade. Every build
// returns the same raw samples, so this node runs its own engine on those. If they are over a budget, the client is told why they were needed.
func (n *Node) evaluateAlone(ctx context.Context, r Request, p *plan.Plan, account *budget.Account, declined error) (*Result, error) {
	whole, err := p.ForEngine()
	if err != nil {
		return nil, err
	}
	r.NoStore = true // The engine rounds sums otherwise, so its values must not outlast the upgrade.
	result, err := n.evaluate(ctx, r, whole, account)
	if failure.KindOf(err) == failure.Execution && !upstream.IsPromQLError(err) {
		err = failure.New(failure.Unavailable, "%w; without the stores' help, it fails: %w", declined, err)
	}
	return result, err
}
