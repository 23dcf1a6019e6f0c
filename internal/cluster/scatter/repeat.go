package scatter

import (
	"crypto/sha256"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/lru"
)

// A join's fragment carries its build side, which may be a megabyte, and while a sender
// is late the same fragment goes out every few seconds. So stores keep large
// fragments, and a node that has sent one before sends only its digest. A store
// that has lost it says so, and is asked again.
const (
	leastRepeated = 8 << 10 // bytes
	keptBytes     = 8 << 20
)

type digest = [sha256.Size]byte

// A fragmentCache holds the fragments that were used last. On a query node they are nil,
// but count as they do on a store, so that both forget the same ones.
type fragmentCache struct{ *lru.Cache[digest, []byte] }

func newFragmentCache() fragmentCache { return fragmentCache{lru.New[digest, []byte](keptBytes)} }

// name gives a job a digest if it may come again, and reports whether it has come before.
func (s fragmentCache) name(job *Job) (had bool) {
	size := len(job.Fragment)
	if !job.Memo || size < leastRepeated || size > keptBytes/4 {
		return false
	}
	job.digest = sha256.Sum256(job.Fragment)
	if _, had = s.Get(job.digest); !had {
		s.Put(job.digest, nil, int64(size))
	}
	return had
}

// resolve keeps a job's fragment, or fills it in. It reports whether the job has one.
func (s fragmentCache) resolve(job *Job) bool {
	if job.digest == (digest{}) {
		return true
	}
	kept, ok := s.Get(job.digest)
	if len(job.Fragment) == 0 {
		job.Fragment = kept
		return ok
	}
	if !ok {
		s.Put(job.digest, slices.Clone(job.Fragment), int64(len(job.Fragment))) // it lies in a whole batch
	}
	return true
}
