//go:build !amd64 || purego

package chunk

func (r *run) locate(w *sweep)                    { r.locatePortable(w) }
func (r *run) fetch(slots []int64, vs []float64)  { r.fetchPortable(slots, vs) }
func (r *run) readTimes(from int, out []int64)    { r.readTimesPortable(from, out) }
func (r *run) readValues(from int, out []float64) { r.readValuesPortable(from, out) }

func (k *Seeker) fetch(r *run) { k.fetchEach(r) }

func prefetch([]byte) {}
