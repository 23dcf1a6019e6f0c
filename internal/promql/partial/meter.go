package partial

import (
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

// A meter counts one partial's memory. It reserves a little ahead, so that
// small steps do not each touch the node's pool. Its first refusal sticks.
type meter struct {
	expected       int // items that the lists which grow now are likely to reach
	account        *budget.Account
	used, reserved int64
	err            error
}

// take reports whether n more bytes may be allocated.
func (m *meter) take(n int64) bool {
	const ahead = 4 << 10
	if short := m.used + n - m.reserved; m.err == nil && short > 0 {
		if m.err = m.account.Reserve(short + ahead); m.err == nil {
			m.reserved += short + ahead
		}
	}
	if m.err == nil {
		m.used += n
	}
	return m.err == nil
}

// goesOn reports whether the meter has refused nothing, and its account's context has not ended.
func (m *meter) goesOn() bool {
	if m.err == nil {
		m.err = m.account.Err()
	}
	return m.err == nil
}

// goesOnAt is goesOn for a loop over cheap steps.
func (m *meter) goesOnAt(step int) bool { return step%256 != 0 || m.goesOn() }

func (m *meter) release() {
	m.account.Release(m.reserved)
	m.used, m.reserved = 0, 0
}

// extend lengthens s to n elements, the new ones being fill. If m refuses the
// memory, s comes back as it was.
func extend[T any](m *meter, s []T, n int, fill T) []T {
	if n > cap(s) {
		room := max(n, cap(s)+cap(s)/2)
		if cap(s)*int(unsafe.Sizeof(fill)) < 1<<20 { // where slack costs less than copying
			room = max(n, 2*cap(s))
		}
		if n < m.expected {
			room = m.expected
		}
		if !m.take(int64(room-cap(s)) * int64(unsafe.Sizeof(fill))) {
			return s
		}
		s = append(make([]T, 0, room), s...)
	}
	if len(s) >= n {
		return s
	}
	added := s[len(s):n]
	added[0] = fill
	for done := 1; done < len(added); done *= 2 {
		copy(added[done:], added[:done])
	}
	return s[:n]
}

// push appends v to s, unless m refuses the memory.
func push[T any](m *meter, s []T, v T) []T {
	if len(s) < cap(s) {
		return append(s, v)
	}
	return extend(m, s, len(s)+1, v)
}
