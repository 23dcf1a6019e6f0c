// Package chunk encodes the float samples of one series in one block.
//
// Decode returns what Encode was given, bit for bit. A chunk is a sequence of
// runs, each a Prometheus XOR chunk behind its last timestamp and its length,
// so that a reader decodes only the runs in its window.
package chunk

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// Version names the encoding. Blocks record it and refuse any other.
const Version = 1

const runSamples = 120

// Encode appends to dst a chunk of one or more samples, whose timestamps
// strictly ascend.
func Encode(dst []byte, ts []int64, vs []float64) []byte {
	for len(ts) > 0 {
		n := min(len(ts), runSamples)
		run := chunkenc.NewXORChunk()
		app, err := run.Appender()
		if err != nil {
			panic(err) // an empty chunk has nothing to fail on
		}
		for i, t := range ts[:n] {
			app.Append(0, t, vs[i])
		}
		dst = binary.AppendVarint(dst, ts[n-1])
		dst = binary.AppendUvarint(dst, uint64(len(run.Bytes())))
		dst = append(dst, run.Bytes()...)
		ts, vs = ts[n:], vs[n:]
	}
	return dst
}

// Decode appends the chunk's samples in [mint, maxt] to ts and vs. The caller
// has checked that data is what Encode wrote.
func Decode(data []byte, mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	var (
		run chunkenc.XORChunk
		it  chunkenc.Iterator
	)
	for len(data) > 0 {
		last, n := binary.Varint(data)
		size, m := binary.Uvarint(data[n:])
		body := data[n+m:][:size]
		data = data[n+m+len(body):]
		if last < mint {
			continue
		}
		run.Reset(body)
		for it = run.Iterator(it); it.Next() != chunkenc.ValNone; {
			t, v := it.At()
			if t > maxt {
				return ts, vs
			}
			if t >= mint {
				ts, vs = append(ts, t), append(vs, v)
			}
		}
	}
	return ts, vs
}
