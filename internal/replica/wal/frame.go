package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A frame is one batch of records:
//
//	length of body (4) | CRC of body (4) | CRC of those and of the frame's place (4) | body
//
// The header's own checksum lets a reader look for frames beyond a damaged
// one. It covers the place, so no copy of a frame can pass for one.
const headerBytes = 12

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func headerChecksum(header []byte, segment uint32, offset int) uint32 {
	return crc32.Update(segment<<16^uint32(offset), castagnoli, header[:8])
}

// appendFrame adds to buf the frame of records that belongs at offset.
func appendFrame(buf []byte, segment uint32, offset int, records [][]byte) ([]byte, []Position) {
	start := len(buf)
	e := wire.Encoder{B: append(buf, make([]byte, headerBytes)...)}
	positions := make([]Position, len(records))
	for i, r := range records {
		e.Bytes(r)
		positions[i] = positionOf(r, segment, offset+len(e.B)-start)
	}
	header, body := e.B[start:], e.B[start+headerBytes:]
	binary.LittleEndian.PutUint32(header, uint32(len(body)))
	binary.LittleEndian.PutUint32(header[4:], checksum(body))
	binary.LittleEndian.PutUint32(header[8:], headerChecksum(header, segment, offset))
	return e.B, positions
}

func positionOf(record []byte, segment uint32, end int) Position {
	return Position{Segment: segment, offset: uint32(end - len(record)), size: uint32(len(record)), sum: checksum(record)}
}

// frameAt returns the body of the frame at offset in a segment's bytes, or nil
// if no sound frame starts there.
func frameAt(data []byte, segment uint32, offset int) []byte {
	header := data[offset:]
	if len(header) < headerBytes {
		return nil
	}
	size := int(binary.LittleEndian.Uint32(header))
	if size == 0 || size > len(header)-headerBytes ||
		binary.LittleEndian.Uint32(header[8:]) != headerChecksum(header, segment, offset) {
		return nil
	}
	body := header[headerBytes : headerBytes+size]
	if binary.LittleEndian.Uint32(header[4:]) != checksum(body) {
		return nil
	}
	return body
}

// hasFrameAfter tells damage from a torn tail. A frame is written only after
// the one before it was synced, so a crash can spoil none but the last.
func hasFrameAfter(data []byte, segment uint32, offset int) bool {
	for offset++; offset < len(data); offset++ {
		if frameAt(data, segment, offset) != nil {
			return true
		}
	}
	return false
}

// isCutShort reports whether a segment ends within the frame at offset, or has only zeros there.
func isCutShort(data []byte, segment uint32, offset int) bool {
	tail := data[offset:]
	if len(tail) < headerBytes || len(bytes.TrimLeft(tail, "\x00")) == 0 {
		return true
	}
	return binary.LittleEndian.Uint32(tail[8:]) == headerChecksum(tail, segment, offset) && int(binary.LittleEndian.Uint32(tail)) > len(tail)-headerBytes
}
