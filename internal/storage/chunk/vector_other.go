//go:build !amd64 || purego

package chunk

func (r *run) locate(w *sweep)                    { r.locatePortable(w) }
func (r *run) readTimes(from int, out []int64)    { r.readTimesPortable(from, out) }
func (r *run) readValues(from int, out []float64) { r.readValuesPortable(from, out) }

func (k *Seeker) fetch(r *run) { k.fetchPlain(r) }

func prefetch([]byte) {}

func prefetchEach(*byte, []int32, int) {}
