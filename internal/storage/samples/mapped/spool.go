package mapped

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

// A Spool holds a section that is made along with an earlier one, until its turn comes. All but
// its last few bytes lie in a nameless file. Its first error sticks, and passes to the Writer.
type Spool struct {
	Dir string // for that file

	file   *os.File
	buffer []byte
	size   int
	sum    uint32 // of what is in file
	err    error
}

// Append adds b, and returns the new size.
func (s *Spool) Append(b []byte) int {
	s.buffer, s.size = append(s.buffer, b...), s.size+len(b)
	if len(s.buffer) < bufferSize {
		return s.size
	}
	if s.file == nil && s.err == nil {
		s.file, s.err = createNameless(s.Dir)
	}
	if s.err == nil {
		_, s.err = s.file.Write(s.buffer)
		s.sum = crc32.Update(s.sum, crc32.IEEETable, s.buffer)
	}
	s.buffer = s.buffer[:0]
	return s.size
}

// MoveTo adds all to w's open section, and closes s.
func (s *Spool) MoveTo(w *Writer) {
	defer s.Close()
	if s.file != nil && s.err == nil {
		read := crc32.NewIEEE()
		_, s.err = io.Copy(io.MultiWriter(appender{w}, read), io.NewSectionReader(s.file, 0, int64(s.size-len(s.buffer))))
		if s.err == nil && read.Sum32() != s.sum {
			s.err = fmt.Errorf("the disk of %s gave back other bytes than it was given", s.Dir)
		}
	}
	if w.Append(s.buffer); w.err == nil {
		w.err = s.err
	}
}

type appender struct{ *Writer }

func (a appender) Write(b []byte) (int, error) {
	a.Append(b)
	return len(b), a.err
}

// Close discards what s holds.
func (s *Spool) Close() {
	if s.file != nil {
		_ = s.file.Close() // nothing more is read from it
	}
	*s = Spool{Dir: s.Dir}
}
