package blocks

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"

	"github.com/oklog/ulid/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

const (
	metaFile     = "meta.json"
	deletionMark = "deletion-mark.json"
	tenantMark   = "tenant-" + deletionMark

	// parallel is how many requests go to a bucket at once.
	parallel = 16
)

// TenantLabel is the external label in which Cortex, and Mimir at first, named a block's tenant.
const TenantLabel = "__org_id__"

// A Survey collects the blocks of some places.
type Survey struct {
	Scratch string // a folder for the copy of a WAL, which must outlast the blocks
	Logger  *slog.Logger
	// Gaps describes history that the places have or had, and that no block gives.
	Gaps []string

	found []*Block
}

// Add takes a block, a folder of blocks with or without a WAL, or a folder of tenants' folders.
func (s *Survey) Add(ctx context.Context, in place.Place) error {
	names, err := in.Children(ctx, "")
	switch {
	case err != nil:
		return err
	case slices.Contains(names, metaFile):
		return s.addBlock(ctx, in)
	case holdsSamples(names):
		return s.addFolder(ctx, in, names)
	}
	tenants, err := tenantFolders(ctx, in, names)
	if err == nil && len(tenants) == 0 {
		return fmt.Errorf("%s holds no TSDB block: name a block, a folder of blocks, or a folder of tenants' folders", in)
	}
	for _, tenant := range tenants {
		if err := s.Add(ctx, in.At(tenant)); err != nil {
			return err
		}
	}
	return err
}

// isBlock is false for a block that Prometheus is writing or deleting, whose name has a suffix.
func isBlock(name string) bool {
	id, isFolder := strings.CutSuffix(name, "/")
	_, err := ulid.ParseStrict(id)
	return isFolder && err == nil
}

func holdsSamples(names []string) bool {
	return slices.ContainsFunc(names, isBlock) || slices.Contains(names, walFolder)
}

func tenantFolders(ctx context.Context, in place.Place, names []string) (tenants []string, err error) {
	for _, name := range names {
		if !strings.HasSuffix(name, "/") || isBlock(name) || name == "lost+found/" {
			continue
		}
		inner, err := in.Children(ctx, name)
		if err != nil {
			return nil, err
		}
		if holdsSamples(inner) {
			tenants = append(tenants, name)
		}
	}
	return tenants, nil
}

// addBlock takes a block that was named by itself.
func (s *Survey) addBlock(ctx context.Context, in place.Place) error {
	b := &Block{in: in}
	if err := b.read(ctx, in.At("..")); err != nil {
		return err
	}
	b.deleted = b.deleted || markedOutside(ctx, in, "markers/", b.ULID.String()+"-"+deletionMark)
	s.found = append(s.found, b)
	return nil
}

// markedOutside looks for a mark beside the place that was named. The user need not be allowed to read there.
func markedOutside(ctx context.Context, in place.Place, folder, mark string) bool {
	marks, _ := in.At("..").Children(ctx, folder)
	return slices.Contains(marks, mark)
}

func (s *Survey) addFolder(ctx context.Context, in place.Place, names []string) error {
	marks, err := in.List(ctx, "markers/")
	if err != nil {
		return err
	}
	if _, marked := marks["markers/"+tenantMark]; marked || markedOutside(ctx, in, "__markers__/"+path.Base(in.String())+"/", tenantMark) {
		s.Gaps = append(s.Gaps, fmt.Sprintf("%s is of a tenant that is marked for deletion, and was left out.", in))
		return nil
	}
	tenants, err := tenantFolders(ctx, in, names)
	if err != nil {
		return err
	}
	for _, tenant := range tenants {
		s.Gaps = append(s.Gaps, fmt.Sprintf("%s has blocks of its own, and was left out: import it by itself.", in.At(tenant)))
	}
	found, err := s.readBlocks(ctx, in)
	if err != nil {
		return err
	}
	for _, b := range found {
		if _, marked := marks["markers/"+b.ULID.String()+"-"+deletionMark]; marked {
			b.deleted = true
		}
	}
	s.found = append(s.found, found...)
	if slices.Contains(names, walFolder) {
		return s.addHead(ctx, in, found)
	}
	return nil
}

// readBlocks lists a folder until it has no new block. So it finds the successor of a block that a compactor marks meanwhile.
func (s *Survey) readBlocks(ctx context.Context, in place.Place) (found []*Block, err error) {
	seen := map[string]bool{}
	for before := -1; before < len(found); {
		before = len(found)
		names, err := in.Children(ctx, "")
		if err != nil {
			return nil, err
		}
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(parallel)
		for _, name := range names {
			if isBlock(name) && !seen[name] {
				seen[name] = true
				b := &Block{in: in, prefix: name}
				found = append(found, b)
				reads.Go(func() error { return b.read(ctx, in) })
			}
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(found, func(b *Block) bool {
		_, complete := b.files[metaFile]
		if !complete && !b.deleted {
			s.Gaps = append(s.Gaps, fmt.Sprintf("%s has no %s, as during an upload, and was left out.", in.At(b.prefix), metaFile))
		}
		return !complete
	}), nil
}

// read lists a block's files, and reads its meta.json if it has one.
func (b *Block) read(ctx context.Context, folder place.Place) error {
	sizes, err := b.in.List(ctx, b.prefix)
	b.files = map[string]int64{}
	for key, size := range sizes {
		name := strings.TrimPrefix(key, b.prefix)
		if isChunks, _ := path.Match("chunks/?*", name); isChunks || name == metaFile || name == "index" || name == "tombstones" {
			b.files[name] = size
		}
	}
	_, b.deleted = sizes[b.prefix+deletionMark]
	if _, complete := b.files[metaFile]; err != nil || !complete {
		return err
	}
	var text bytes.Buffer
	if err := b.in.Get(ctx, b.prefix+metaFile, &text); err != nil {
		return err
	}
	if err := json.Unmarshal(text.Bytes(), &b.Meta); err != nil && !b.deleted {
		return fmt.Errorf("the %s of %s is damaged: %w", metaFile, b.in.At(b.prefix), err)
	}
	b.ID = b.ULID.String()
	b.foundIn(folder)
	return nil
}

func (b *Block) foundIn(folder place.Place) {
	b.Folder = folder.String()
	b.Tenant = cmp.Or(b.Thanos.Labels[TenantLabel], path.Base(b.Folder))
}
