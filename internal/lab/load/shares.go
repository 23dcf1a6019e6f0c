package load

import (
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"time"
)

// Several generators can share a run. All draw the same schedule, and each sends every
// n-th request of it. The first takes in the others' outcomes, checks the answers and
// reports. So its figures are as exact as one generator's, if the machines' clocks agree.

// A part is what one of the other generators saw.
type part struct {
	Seed     uint64
	Began    int64
	Index    int
	Outcomes []outcome
	Examples map[string]string
}

// peerPatience is how much longer than a request's timeout generators wait for each other.
const peerPatience = time.Minute

func (r *run) sends(i int) bool { return i%r.Share.Of == r.Share.Index }

// assist sends this generator's share, and then waits for the first to fetch the outcomes.
func (r *run) assist(ctx context.Context) error {
	r.start()
	r.dispatch(ctx)
	p := part{Seed: r.Seed, Began: r.began.UnixNano(), Index: r.Share.Index, Examples: r.examples}
	for i := r.Share.Index; i < len(r.outcomes); i += r.Share.Of {
		p.Outcomes = append(p.Outcomes, r.outcomes[i])
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout+peerPatience)
	defer cancel()
	fetched := make(chan error, 1)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fetched <- gob.NewEncoder(w).Encode(p)
	})}
	go server.Serve(r.Listener)
	defer server.Shutdown(ctx)
	select {
	case err := <-fetched:
		return err
	case <-ctx.Done():
		return fmt.Errorf("the first generator did not fetch the outcomes: %w", ctx.Err())
	}
}

// gather takes in the outcomes of the generator at a URL.
func (r *run) gather(ctx context.Context, index int, url string) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout+peerPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	var p part
	if err := gob.NewDecoder(reply.Body).Decode(&p); err != nil {
		return fmt.Errorf("reading the outcomes of %s: %w", url, err)
	}
	wanted := (len(r.outcomes) - index + r.Share.Of - 1) / r.Share.Of
	if p.Seed != r.Seed || p.Began != r.began.UnixNano() || p.Index != index || len(p.Outcomes) != wanted {
		return fmt.Errorf("the generator at %s did not send share %d of this run: give all generators the same flags", url, index)
	}
	for i, o := range p.Outcomes {
		r.outcomes[index+i*r.Share.Of] = o
	}
	for kind, example := range p.Examples {
		r.examples[kind] = example
	}
	return nil
}
