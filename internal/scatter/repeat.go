package scatter

import (
	"crypto/sha256"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A join's fragment carries its side, which may be a megabyte, and while a sender
// is late the same fragment goes out every few seconds. So stores keep large
// fragments, and a node that has sent one before sends only its digest. A store
// that has lost it says so, and is asked again.
const (
	leastRepeated = 8 << 10 // bytes
	keptBytes     = 8 << 20
	keptFragments = 1024
)

type digest = [sha256.Size]byte

// A shelf holds the fragments that were used last. On a query node they are nil.
type shelf struct {
	mu           sync.Mutex
	fragments    *simplelru.LRU[digest, []byte]
	bytes, limit int
}

func newShelf() *shelf {
	s := &shelf{limit: keptBytes}
	s.fragments, _ = simplelru.NewLRU(keptFragments, func(_ digest, b []byte) { s.bytes -= len(b) })
	return s
}

func (s *shelf) get(d digest) ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fragments.Get(d)
}

// put reports whether the shelf had the fragment already.
func (s *shelf) put(d digest, fragment []byte) (had bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, had = s.fragments.Get(d); !had {
		s.fragments.Add(d, append([]byte(nil), fragment...)) // it lies in a whole batch
		for s.bytes += len(fragment); s.bytes > s.limit; {
			s.fragments.RemoveOldest()
		}
	}
	return had
}

// name gives a job a digest if it may come again, and reports whether it has come before.
func (s *shelf) name(job *Job) bool {
	if size := len(job.Fragment); !job.Memo || size < leastRepeated || size > keptBytes/4 {
		return false
	}
	job.digest = sha256.Sum256(job.Fragment)
	return s.put(job.digest, nil)
}

// resolve keeps a job's fragment, or fills it in. It reports whether the job has one.
func (s *shelf) resolve(job *Job) (ok bool) {
	if job.digest == (digest{}) {
		return true
	}
	if len(job.Fragment) > 0 {
		s.put(job.digest, job.Fragment)
		return true
	}
	job.Fragment, ok = s.get(job.digest)
	return ok
}
