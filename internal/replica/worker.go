package replica

// A worker gives one replica's state machine its jobs, one at a time.
type worker struct {
	host    host
	working bool
	jobs    []func() func() // waiting for their turn
}

// work runs a job beside the event loop, and what it returns on that loop.
func (w *worker) work(job func() (then func())) {
	if w.working {
		w.jobs = append(w.jobs, job)
		return
	}
	w.working = true
	w.host.run(func() func() {
		then := job()
		return func() {
			then()
			if w.working = false; len(w.jobs) > 0 {
				next := w.jobs[0]
				w.jobs = w.jobs[1:]
				w.work(next)
			}
		}
	})
}
