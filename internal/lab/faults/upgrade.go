package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// Upgrades lists the faults that need Config.NextProgram.
var Upgrades = []Fault{{
	Name: "upgrade", Help: "an upgrade to --next-program is made zone by zone, undone, made again and finished, with a kill at each stage",
	NeedsNext: true, once: true, run: (*trial).upgrade,
}}

// A rollout is one run of the fault "upgrade".
type rollout struct {
	*trial
	probe *upgradeProbe
	began version.Cluster
}

func (t *trial) upgrade(time.Duration) (err error) {
	r := &rollout{trial: t}
	if r.probe, err = newUpgradeProbe(t); err != nil {
		return err
	}
	before, err := r.status()
	if err != nil {
		return err
	}
	r.began = before.ClusterVersion
	if !slices.Contains(t.queryFlags, "--enable-settings") { // which the finish needs
		t.queryFlags = append(t.queryFlags, "--enable-settings")
	}
	return inOrder(
		func() error { return r.probe.learn(t.Program) },
		func() error { return r.roll(t.NextProgram) },
		func() error { return r.probe.learn(t.NextProgram) },
		// A backup also has replicas write checkpoints, which the old program must then read.
		func() error { return r.restoreWith(t.Program) },
		func() error { return r.roll(t.Program) },
		func() error { return r.roll(t.NextProgram) },
		r.finish,
		r.checkOldProgramIsRefused,
		func() error { return r.restoreWith(t.NextProgram) },
		r.probe.judge,
	)
}

// inOrder runs steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// roll gives every node a program, a zone at a time. While the zones differ, it kills the one that is alone with
// its program, so that some query node may find no store that evaluates as it does.
func (r *rollout) roll(program string) error {
	replace := func(zone int) func() error {
		return func() error { return r.replaceZone(zone, program) }
	}
	return inOrder(
		replace(0),
		func() error { return r.killZone(0) },
		replace(1),
		func() error { return r.refuses("cannot run cluster version", r.finishCommand()...) },
		func() error { return r.killZone(2) },
		replace(2),
	)
}

func (r *rollout) replaceZone(zone int, program string) error {
	replace := func(w witness.Wound, names []string) error {
		w.Name = fmt.Sprintf("give %v %s", names, filepath.Base(program))
		return r.seamlessly(w, func() (func() error, error) {
			for _, name := range names {
				r.programs[name] = program
			}
			return func() error { return r.start(names) }, r.stop(names, healing)
		})
	}
	err := replace(witness.Wound{}, r.zone(zone))
	for i, name := range r.names(topology.Query) {
		if names := []string{name}; err == nil && i%topology.Replicas == zone {
			err = replace(witness.Wound{Out: names, Restarts: true}, names)
		}
	}
	return err
}

func (r *rollout) killZone(zone int) error {
	return r.seamlessly(named("kill %v", r.zone(zone)), r.kill(r.zone(zone)))
}

// seamlessly deals a wound that excuses no failure at a running node. It probes while the nodes are away, and once they are back.
func (r *rollout) seamlessly(w witness.Wound, inject injection) error {
	w.Seamless = true
	err := r.wound(w, r.upTo(time.Second), func() (func() error, error) {
		lift, err := inject()
		return lift, errors.Join(err, r.probe.ask())
	})
	if err != nil {
		return err
	}
	return r.probe.ask()
}

func (r *rollout) url() string { return "http://" + r.WithRole(topology.Query)[0].HTTP }

func (r *rollout) finishCommand() []string {
	return []string{r.NextProgram, "upgrade", "--finish", "--url", r.url()}
}

func (r *rollout) status() (api.Upgrade, error) {
	var envelope struct{ Data api.Upgrade }
	body, err := get(r.ctx, r.WithRole(topology.Query)[0], "/api/v1/upgrade")
	if err == nil {
		err = json.Unmarshal(body, &envelope)
	}
	return envelope.Data, err
}

// finish kills a zone, and the query node that is finishing the upgrade, as soon as some node has moved to the new version.
func (r *rollout) finish() error {
	if now, err := r.status(); err != nil || now.ClusterVersion != r.began {
		return errors.Join(err, fmt.Errorf("before the upgrade is finished, the cluster is at version %d and not %d", now.ClusterVersion, r.began))
	}
	ended := make(chan error, 1)
	go func() { ended <- run(r.finishCommand()...) }()
	for {
		over := len(ended) > 0
		if now, err := r.status(); err == nil && now.ClusterVersion > r.began {
			break
		} else if err != nil || over {
			return errors.Join(errors.New("the cluster's version has not risen"), err, <-ended)
		}
	}
	query := r.names(topology.Query)[:1]
	victims := append(r.anyZone(), query...)
	w := witness.Wound{Name: fmt.Sprintf("kill %v while the upgrade is being finished", victims), Out: query, Restarts: true}
	if err := r.seamlessly(w, r.kill(victims)); err != nil {
		return err
	}
	<-ended // It may have failed.
	return run(r.finishCommand()...)
}

// checkOldProgramIsRefused tries it on a backup, on the folders of both roles, and on an empty folder.
func (r *rollout) checkOldProgramIsRefused() error {
	const advice = "run the build that wrote it, or a later one"
	if err := r.restoreWith(r.Program); err == nil || !strings.Contains(err.Error(), advice) {
		return fmt.Errorf("the old program has not refused a new backup: %v", err)
	}
	store, query := r.oneOf(r.names(topology.Store)), r.names(topology.Query)[1]
	w := witness.Wound{Name: fmt.Sprintf("try the old program as %s and %s", store, query), Out: []string{query}, Restarts: true}
	return r.seamlessly(w, r.kill([]string{store, query}, func(dir string) error {
		node, _ := r.Node(filepath.Base(dir))
		argv := []string{r.Program, string(node.Role), "--name", node.Name, "--topology", r.topologyOf(node.Name), "--memory-limit=512MiB"}
		if node.Role == topology.Query {
			argv = append(argv, "--enable-backfill") // The witness goes on sending to its address.
		}
		before := digestFolder(dir)
		if err := r.refuses(advice, append(argv, "--data", dir)...); err != nil {
			return err
		}
		if digestFolder(dir) != before {
			return fmt.Errorf("the old program has changed %s", dir)
		}
		return r.checkCannotJoin(node.Name, append(argv, "--data", dir+".empty"))
	}))
}

func (r *rollout) checkCannotJoin(name string, argv []string) error {
	old, err := launch.Start(r.log(name+".old"), argv...)
	if err != nil {
		return err
	}
	defer old.Stop(0)
	return await(r.ctx, func(context.Context) error {
		now, err := r.status()
		for _, n := range now.Nodes {
			if n.Name == name && !strings.Contains(n.Problem, transport.VersionAdvice) {
				return fmt.Errorf("the old program is not refused on an empty folder: %+v", n)
			}
		}
		return err
	})
}

// restoreWith backs the cluster up, and has a program restore that.
func (r *rollout) restoreWith(program string) error {
	backups, restored := filepath.Join(r.Dir, "backups"), filepath.Join(r.Dir, "restored")
	defer os.RemoveAll(restored)
	if err := run(r.NextProgram, "backup", "--url", r.url(), "--to", backups); err != nil {
		return err
	}
	return run(program, "restore", "--from", backups, "--dir", restored)
}

// refuses runs a command that must fail, and give a reason.
func (r *rollout) refuses(reason string, argv ...string) error {
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(out), reason) {
		return fmt.Errorf("%v should have failed with %q, but has printed:\n%s", argv, reason, out)
	}
	return nil
}

// digestFolder covers the names and the contents of all files under dir.
func digestFolder(dir string) uint64 {
	digest := xxhash.New()
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // which never fails
		b, err := os.ReadFile(path)
		fmt.Fprint(digest, path, xxhash.Sum64(b), err)
		return nil
	})
	return digest.Sum64()
}
