package bucket

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
)

// A cluster that was restored from a backup uses the objects of the one that was backed up, which may still run. So each cluster, and each
// history of one, keeps a file of claims in the bucket. A pruner deletes only in its own cluster's folder, and nothing that another claims.
//
// A twin, which is another history of the same name, uploads into that same folder, and its claims are up to an hour behind.
// So while any twin has a file, a pruner deletes only what its own history has made.

const claimsPrefix, claimsSuffix = "claims/", ".json.gz"

// claims is such a file. Its lists are sorted.
type claims struct {
	Keys   []string             // that the cluster's shards list
	Unused map[string]time.Time // the objects that nobody has claimed since then, by the deciding shard's clock
	Made   []string             // the objects that this history is known to have uploaded, or had when there was no twin
	// Early says that the shards have yet to be asked, and that the file is only there for twins to see.
	Early bool `json:",omitempty"`
}

func (c claims) equal(other claims) bool {
	return c.Early == other.Early && slices.Equal(c.Keys, other.Keys) && slices.Equal(c.Made, other.Made) && maps.EqualFunc(c.Unused, other.Unused, time.Time.Equal)
}

func isAmong(sorted []string, key string) bool {
	_, found := slices.BinarySearch(sorted, key)
	return found
}

// made returns the next Made. What a history uses at first has come out of a backup, and what it begins to use later is its own.
func (c claims) made(used map[string]bool, stored map[string]int64, hasTwins bool) (made []string) {
	for key := range used {
		if !hasTwins || !c.Early && !isAmong(c.Keys, key) {
			made = append(made, key)
		}
	}
	for _, key := range c.Made {
		if _, exists := stored[key]; exists || used[key] {
			made = append(made, key)
		}
	}
	slices.Sort(made)
	return slices.Compact(made)
}

// encode packs the claims, which also gives them a checksum. It has only strings and times, and so cannot fail.
func (c claims) encode() []byte {
	var text bytes.Buffer
	packed := gzip.NewWriter(&text)
	e := json.NewEncoder(packed)
	e.SetIndent("", " ")
	_, _ = e.Encode(c), packed.Close()
	return text.Bytes()
}

func decodeClaims(packed io.Reader) (c claims, _ error) {
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return c, err
	}
	text, err := io.ReadAll(unpacked)
	if err != nil {
		return c, err
	}
	err = json.Unmarshal(text, &c)
	return c, err
}

func (k *Worker) claimsKey(history uint64) string {
	return fmt.Sprintf("%s%s-%016x%s", claimsPrefix, k.clusterName(), history, claimsSuffix)
}

func (k *Worker) writeClaims(ctx context.Context, key string, c claims) error {
	text := c.encode()
	return request(ctx, int64(len(text)), func(ctx context.Context) error {
		return k.Place.Put(ctx, key, bytes.NewReader(text), int64(len(text)))
	})
}

// othersClaims are all files but a pruner's own.
type othersClaims struct {
	keys  map[string][]string // by file
	twins []string            // some of those files
	err   error               // why one cannot be decoded
}

// readClaims writes an early file if the pruner's own is missing. If it is damaged, the delays begin again too.
func (p *pruner) readClaims(ctx context.Context, ownKey string) (own claims, others othersClaims, _ error) {
	files, err := p.list(ctx, claimsPrefix)
	if err != nil {
		return own, others, err
	}
	own.Early, others.keys = true, map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(files)) {
		if !strings.HasSuffix(key, claimsSuffix) {
			continue
		}
		text := new(bytes.Buffer)
		err := request(ctx, files[key], func(ctx context.Context) error {
			text.Reset()
			return p.Place.Get(ctx, key, text)
		})
		if err != nil {
			return own, others, err
		}
		switch c, err := decodeClaims(text); {
		case key == ownKey:
			if err == nil {
				own = c
			}
		case err != nil:
			others.err = fmt.Errorf("another cluster's claims cannot be read: %s: %w", key, err)
		default:
			others.keys[key] = c.Keys
			if len(key) == len(ownKey) && strings.HasPrefix(key, claimsPrefix+p.clusterName()+"-") {
				others.twins = append(others.twins, key)
			}
		}
	}
	if _, exists := files[ownKey]; !exists {
		err = p.writeClaims(ctx, ownKey, own)
	}
	return own, others, err
}

// spare takes out of some unused objects all that others may need, and returns the files for whose sake it has.
func (o othersClaims) spare(unused map[string]int64, made []string) (blamed []string) {
	for file, keys := range o.keys {
		if slices.ContainsFunc(keys, func(key string) bool { _, is := unused[key]; return is }) {
			blamed = append(blamed, file)
		}
	}
	for _, keys := range o.keys {
		for _, key := range keys {
			delete(unused, key)
		}
	}
	if before := len(unused); len(o.twins) > 0 {
		maps.DeleteFunc(unused, func(key string, _ int64) bool { return !isAmong(made, key) })
		if len(unused) < before {
			blamed = append(blamed, o.twins...)
		}
	}
	slices.Sort(blamed)
	return slices.Compact(blamed)
}
