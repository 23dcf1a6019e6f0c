package upstream

import (
	"testing"

	"github.com/facette/natsort"
)

func TestNaturalOrderIsTheEngines(t *testing.T) {
	pieces := []string{"", "0", "1", "10", "9223372036854775807", "a", "-", "\n", "\xff", "٣"}
	var texts []string
	for _, a := range pieces {
		for _, b := range pieces {
			texts = append(texts, a+b, a+b+"2", a+b+"+")
		}
	}
	for _, a := range texts {
		for _, b := range texts {
			if got, want := precedes(a, b), natsort.Compare(a, b); got != want {
				t.Fatalf("%q precedes %q: got %t", a, b, got)
			}
		}
	}
}
