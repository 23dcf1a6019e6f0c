package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/importer"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

type importFlags struct {
	importer.Config
	places     []string
	from       *url.URL
	fromConfig string
	fromHeader http.Header
}

func importCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	f := importFlags{fromHeader: http.Header{}}
	f.Config = importer.Config{Since: math.MinInt64, Until: math.MaxInt64, Labels: map[string]string{}, Logger: slog.Default(), Progress: progressBar("importing")}
	cmd.Arg("place", "A TSDB block, a folder of them, a stopped Prometheus's data folder, or the bucket of Thanos, Cortex or Mimir. "+placeHelp).StringsVar(&f.places)
	cmd.Flag("from", "A server to copy from by remote read, in place of blocks: Prometheus, Mimir, another Fanout, or any other.").PlaceHolder("SOURCE_URL").SetValue(parsed(&f.from, typed.URL))
	cmd.Flag("from.header", "A header for --from, such as 'X-Scope-OrgID: team-a'. May be repeated.").PlaceHolder("'NAME: VALUE'").SetValue(each(f.addHeader))
	cmd.Flag("from.http.config.file", "Credentials and TLS settings for --from, in promtool's format.").PlaceHolder("FILE").SetValue(optional(&f.fromConfig, typed.Path))
	cmd.Flag("since", "Leave out samples before this time: in RFC 3339, in Unix seconds, or a date in UTC.").PlaceHolder("TIME").SetValue(parsed(&f.Since, milliseconds))
	cmd.Flag("until", "Leave out samples from this time on.").PlaceHolder("TIME").SetValue(parsed(&f.Until, milliseconds))
	cmd.Flag("label", "Labels for series that lack them. Repeat a Prometheus's external labels here: its own blocks do not have them.").
		PlaceHolder("NAME=VALUE,...").SetValue(each(func(text string) error { return typed.Labels(text, f.Labels) }))
	cmd.Flag("exact-labels", "Say that a Prometheus has no external labels, or none but those of --label, where the cluster does not show it.").BoolVar(&f.ExactLabels)
	cmd.Flag("replica-label", "A label that tells HA replicas apart, beside the usual ones. It is dropped, and one replica's samples are kept at a time.").
		PlaceHolder("NAME,...").SetValue(list(&f.ReplicaLabels, typed.List(typed.LabelName)))
	cmd.Flag("tenant-label", "Put the name of each block's tenant, which is that of its folder, in this label.").PlaceHolder("NAME").SetValue(optional(&f.TenantLabel, typed.LabelName))
	cmd.Flag("rename-tenant", "Say that the source's tenant of this name is meant to go into --tenant, which has another.").PlaceHolder("NAME").StringVar(&f.RenamedTenant)
	cmd.Flag("overlap", "What to do where the cluster has a series from another sender: refuse, fill only its holes, or merge both senders' samples.").
		Default(string(importer.Refuse)).EnumVar((*string)(&f.Overlap), string(importer.Refuse), string(importer.Fill), string(importer.Merge))
	cmd.Flag("skip-refused", "Go on when samples are refused, for being outside retention, in conflict, or invalid.").BoolVar(&f.SkipRefused)
	cmd.Flag("state", "Where progress is recorded, so that the same command can go on after an interruption.").Default("fanout-import.json").SetValue(parsed(&f.State, typed.Path))
	cmd.Validate(func(*kingpin.CmdClause) error { return f.check() })
	return withTenant(cmd, f.run)
}

func milliseconds(text string) (int64, error) {
	t, err := typed.Time(text)
	return t.UnixMilli(), err
}

func (f *importFlags) addHeader(text string) error {
	name, value, err := typed.Header(text)
	f.fromHeader.Add(name, value)
	return err
}

func (f *importFlags) check() error {
	switch {
	case (f.from == nil) == (len(f.places) == 0):
		return errors.New("give either folders and buckets of blocks, or --from SOURCE_URL")
	case f.from == nil && (f.fromConfig != "" || len(f.fromHeader) > 0):
		return errors.New("--from.header and --from.http.config.file need --from")
	case f.from != nil && f.TenantLabel != "":
		return errors.New("--tenant-label is for blocks: with --from, name the tenant in --from.header, and label it with --label")
	}
	return nil
}

// progressBar returns a function that shows a share of the work, from its first call on.
func progressBar(doing string) func(share float64) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return progressLines(doing)
	}
	const steps = 10_000
	bar := sync.OnceValue(func() *progressbar.ProgressBar {
		return progressbar.NewOptions(steps, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionThrottle(time.Second/4),
			progressbar.OptionOnCompletion(func() { fmt.Fprintln(os.Stderr) }))
	})
	return func(share float64) { _ = bar().Set(int(share * steps)) } // The work matters more than its picture.
}

// progressLines is progressBar for a log, which gets a line every ten seconds, and one at the end.
func progressLines(doing string) func(share float64) {
	logged := time.Now()
	return func(share float64) {
		if share == 1 || time.Since(logged) >= 10*time.Second {
			logged = time.Now()
			slog.Info(doing, "done", fmt.Sprint(int(share*100), "%"))
		}
	}
}

func (f *importFlags) run(ctx context.Context, c *client.Client) (err error) {
	if f.Cluster, err = importer.Connect(ctx, c); err != nil {
		return err
	}
	tally, err := f.copy(ctx)
	if ctx.Err() != nil {
		return errors.New("interrupted; the same command goes on from here")
	} else if err != nil {
		return err
	}
	switch now, err := importer.Targets(ctx, c); {
	case err != nil:
		return err
	case !slices.Contains(now, f.Target):
		return errors.New("a shard was restored or recovered during the import, and may lack its samples: run the same command again")
	case tally.Skipped > 0:
		fmt.Printf("This run sent %s samples, of which %s were refused and are not stored.\n", humanize.Comma(tally.Sent), humanize.Comma(tally.Skipped))
	case tally.Uncovered > 0:
		fmt.Printf("This run sent %s samples.\n", humanize.Comma(tally.Sent))
	default:
		fmt.Printf("The import is finished; this run sent %s samples.\n", humanize.Comma(tally.Sent))
	}
	if tally.Expired > 0 {
		fmt.Printf("%s of them passed the cluster's retention during the import, and are not stored.\n", humanize.Comma(tally.Expired))
	}
	if tally.Relabelled > 0 {
		fmt.Printf("%s samples were not needed, since the cluster has their series at that time under the labels that the tenant's relabelling gives.\n", humanize.Comma(tally.Relabelled))
	}
	if tally.Duplicates > 0 {
		fmt.Printf("%s samples were not needed, since the cluster or another HA replica covers their time.\n", humanize.Comma(tally.Duplicates))
	}
	if tally.Uncovered > 0 {
		fmt.Printf("%s samples were left out, since another HA replica's scrapes of that time lack their series. That is usual for series that come and go. "+
			"If you deleted those series, import from the other replica too.\n", humanize.Comma(tally.Uncovered))
	}
	if tally.Recent > 0 {
		fmt.Printf("%s of the newest samples were left out, since a live sender writes their series. If that sender has stopped, run the same command again in ten minutes, or for relabelled series after the late window.\n", humanize.Comma(tally.Recent))
	}
	if tally.Conflicts > 0 {
		fmt.Printf("%s samples are not stored, since the cluster has other values for them. If they are another server's, import them with a --label of their own.\n", humanize.Comma(tally.Conflicts))
	}
	for _, gap := range tally.Gaps {
		fmt.Println(gap)
	}
	return nil
}

func (f *importFlags) copy(ctx context.Context) (importer.Tally, error) {
	if f.from == nil {
		return importer.Run(ctx, f.Config, f.places)
	}
	sender, err := httpClient(f.fromConfig)
	if err != nil {
		return importer.Tally{}, fmt.Errorf("--from.http.config.file: %w", err)
	}
	source := client.Client{URL: f.from, HTTP: sender, Header: f.fromHeader, URLFlag: "--from", ConfigFlag: "--from.http.config.file or --from.header"}
	server := remoteread.New(source)
	account, _ := os.ReadFile(f.fromConfig) // There may be none.
	server.Account = string(account)
	return importer.RunFrom(ctx, f.Config, server)
}
