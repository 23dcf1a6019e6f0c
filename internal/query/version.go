package query

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/release"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// versionFile holds the versionRecord of a query node's data folder.
const versionFile = "version.json"

type versionRecord struct {
	version.Mark
	Checksum uint32 `json:"checksum,omitempty"` // from version 3 on
}

func recordOf(mark version.Mark) versionRecord {
	if mark.Version < version.V3 {
		return versionRecord{Mark: mark}
	}
	return versionRecord{mark, crc32.ChecksumIEEE(fmt.Appendf(nil, "%d.%d", mark.Version, mark.Prerelease))}
}

// ResumeVersion puts the version of a query node's data folder in force, and has the folder follow each rise.
// It must come before any other use of the folder, since it refuses one that a later release has written.
func ResumeVersion(dir string, inForce *version.InForce) error {
	path := filepath.Join(dir, versionFile)
	save := func(mark version.Mark) error {
		text, err := json.Marshal(recordOf(mark))
		if err != nil {
			return err
		}
		// A query node works on a full disk, and must then still go by the same version as the others.
		if err := errors.Join(renameio.WriteFile(path, append(text, '\n'), 0o644, renameio.WithTempDir(dir)), fsync.Path(dir)); err != nil {
			slog.Warn("cannot record the cluster version in the data folder", "err", err)
		}
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var record versionRecord
	if json.Unmarshal(text, &record) != nil || record.Version == 0 || record != recordOf(record.Mark) {
		// The folder is new, or from version 1, or the file is damaged. The stores will tell of any higher version.
		record.Mark = version.Oldest.Mark()
		_ = save(record.Mark) // It only logs a failure.
	}
	mark := record.Mark
	inForce.Resume(mark.Version, save)
	return mark.Check(dir)
}

var errVersionUnknown = errors.New("no store has told this node the cluster's version yet")

// followVersion puts in force the cluster version that the stores have told of. It fails while the one in force is a guess:
// the folder's is only a lower bound, since the folder may be new, or have been away during an upgrade.
func (n *Node) followVersion() error {
	told := n.Settings()
	if told.Version == 0 {
		return errVersionUnknown
	}
	err := n.config.Peers.Version().Raise(told.ClusterVersion)
	if err != nil {
		n.warnOfVersion.Do(func() { slog.Error("cannot follow the cluster's upgrade", "err", err) })
	}
	return err
}

// AwaitVersion returns nil once the version in force is no guess, and gives up after some time.
func (n *Node) AwaitVersion(patience time.Duration) error {
	if n.config.Peers.Version().Get() == version.Newest {
		return nil
	}
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := n.followVersion(); !errors.Is(err, errVersionUnknown) {
			return err
		}
		if time.Since(began) >= patience {
			return fmt.Errorf("%w (%s)", errVersionUnknown, strings.Join(n.View().Reasons(0, monotonic.Now()), "; "))
		}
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
