package upstream

import "strconv"

// precedes is natsort.Compare, by which the engine sorts by label, without its regular expression.
// Like that, it is not quite an order: "1" and "01" each precede the other, and "" neither precedes nor follows anything.
func precedes(a, b string) bool {
	for a != "" && b != "" {
		var x, y string
		x, a = cutRun(a)
		y, b = cutRun(b)
		if x != y {
			m, mOK := numberOf(x)
			n, nOK := numberOf(y)
			if !mOK || !nOK {
				return x < y
			}
			if m != n {
				return m < n
			}
		}
		if a == "" {
			return true
		}
	}
	return false
}

// cutRun cuts off the digits that s begins with, or else all before its first digit.
func cutRun(s string) (run, rest string) {
	n := 1
	for n < len(s) && isDigit(s[n]) == isDigit(s[0]) {
		n++
	}
	return s[:n], s[n:]
}

func numberOf(run string) (n int, ok bool) {
	if !isDigit(run[0]) {
		return 0, false
	}
	n, err := strconv.Atoi(run)
	return n, err == nil
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
